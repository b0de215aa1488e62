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
