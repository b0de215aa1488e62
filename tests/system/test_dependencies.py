"""The lists in packaging/dependencies/ suffice, whatever else this machine has installed."""

import os

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command


def list_required_packages(*list_names):
    """Returns the packages of the lists, and all that they depend on."""
    paths = (SOURCE_DIRECTORY / f"packaging/dependencies/{name}.txt" for name in list_names)
    packages = [package for path in paths for package in path.read_text().split()]
    output = run_command("apt-cache", "depends", "--recurse", "--important", *packages).stdout
    return set(output.splitlines())


def test_every_included_header_is_from_a_listed_package():
    output = run_command("ninja", "-C", BUILD_DIRECTORY, "-t", "deps").stdout
    headers = {os.path.realpath(word) for word in set(output.split()) if word.startswith("/usr/")}
    lines = run_command("dpkg-query", "--search", "/usr/*include/*").stdout.splitlines()
    entries = (line.rsplit(": ", 1) for line in lines)
    owners = {name: path for name, path in entries if path in headers}
    assert owners
    required = list_required_packages("build", "test")
    assert {name: path for name, path in owners.items() if name.split(":")[0] not in required} == {}


def test_package_of_another_architecture_does_not_count_as_installed(tmp_path):
    native = run_command("dpkg", "--print-architecture").stdout.strip()
    (tmp_path / "status").write_text(
        "".join(
            f"Package: {name}\nStatus: install ok installed\nArchitecture: {architecture}\n"
            "Version: 1\nMaintainer: test\nDescription: test\n\n"
            for name, architecture in {"native": native, "any": "all", "foreign": "s390x"}.items()
        )
    )
    (tmp_path / "packaging/dependencies").mkdir(parents=True)
    names = "native\nany\nforeign\nforeign:s390x\nnative:s390x\n"
    (tmp_path / "packaging/dependencies/list.txt").write_text(names)
    script = 'source "$0"; run_apt_get() { :; }; install_dependencies list'
    command = ["bash", "-euc", script, SOURCE_DIRECTORY / "scripts/dependencies.sh"]
    result = run_command("env", f"DPKG_ADMINDIR={tmp_path}", *command, cwd=tmp_path)
    assert result.stderr == "Installing foreign native:s390x\n"
