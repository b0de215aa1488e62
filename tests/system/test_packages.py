"""The Debian packages, built from a clone, then unpacked here and installed on a virtual machine.

To test an upgrade from a release, set SYNCTREE_PREVIOUS_PACKAGES to the directory of its packages.
"""

import os
import platform
import shutil
import stat

import pytest

from harness import SOURCE_DIRECTORY, run_command
from lab_commands import read_report
from virtual_machine import boot_machine, create_machine, list_dependencies

# One worker runs these tests, so that the packages are built once.
pytestmark = pytest.mark.xdist_group("packages")


def clone_working_tree(directory):
    """Returns a clone, from a local git URL, that includes any uncommitted changes."""
    origin, clone = directory / "origin.git", directory / "clone"
    git = ["git", f"--git-dir={origin}", f"--work-tree={SOURCE_DIRECTORY}"]
    run_command("git", "init", "--bare", origin)
    run_command(*git, "add", "--all")
    run_command(*git, "-c", "user.name=test", "-c", "user.email=test@test", "commit", "-m", "test")
    run_command("git", "clone", origin.as_uri(), clone)
    return clone


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("build")
    clone = clone_working_tree(directory)
    environment = os.environ | {"CCACHE_BASEDIR": str(clone)}
    command = ["nice", "-n", 19, clone / "run", "package"]
    run_command(*command, env=environment, umask=0o027, timeout_s=3600)
    shutil.move(clone / "build/packages", directory)
    shutil.rmtree(clone)
    return directory / "packages"


@pytest.fixture(scope="module")
def root(tmp_path_factory, package_directory):
    directory = tmp_path_factory.mktemp("root")
    for path in package_directory.iterdir():
        run_command("dpkg-deb", "--extract", path, directory)
    return directory


@pytest.fixture(scope="module")
def reader_example(root):
    (package_file,) = root.rglob("synctree.pc")
    flags = run_command("pkg-config", "--cflags", "--libs", package_file).stdout.split()
    flags += [f"-Wl,-rpath={package_file.parents[1]}", "-o", root / "read_clock"]
    run_command("cc", root / "usr/share/synctree/examples/read_clock.c", *flags)
    return root / "read_clock"


def test_every_package_is_built(package_directory):
    package_names = {path.name.split("_")[0] for path in package_directory.iterdir()}
    assert package_names == {
        "synctree",
        "synctree-fleet",
        "synctree-lab",
        "libsynctree0",
        "libsynctree-dev",
    }


def test_every_user_can_read_the_packaged_files(root):
    assert [path for path in root.glob("usr/**/*") if not path.lstat().st_mode & stat.S_IROTH] == []


def test_systemd_unit_is_valid_and_hardened(root):
    unit_path = root / "synctreed.service"
    unit_text = (root / "usr/lib/systemd/system/synctreed.service").read_text()
    unit_path.write_text(unit_text.replace("=/usr/bin/", f"={root}/usr/bin/"))
    assert "synctreed" not in run_command("systemd-analyze", "verify", "--man=no", unit_path).stderr
    run_command("systemd-analyze", "security", "--offline=yes", "--threshold=25", unit_path)


@pytest.mark.parametrize("pattern", ["bin/synctreed", "bin/synctreectl", "libsynctree.so.0"])
def test_binaries_are_hardened(root, pattern):
    (path,) = root.rglob(pattern)
    description = run_command("readelf", "--wide", "--dynamic", "--dyn-syms", path).stdout
    assert "BIND_NOW" in description and "__stack_chk_fail" in description


def test_reader_example_builds_with_pkg_config(reader_example):
    assert "not a clock page" in run_command(reader_example, __file__, expected_status=1).stderr


def test_man_pages_render(root):
    for name in (
        "synctreed",
        "synctreectl",
        "synctreed.toml",
        "synctree-events",
        "synctree-fleet",
        "synctree-lab",
        "libsynctree",
    ):
        result = run_command("man", "-M", root / "usr/share/man", name)
        assert f"{name} - " in result.stdout
        assert "|---" not in result.stdout and "troff" not in result.stderr


@pytest.mark.parametrize("name", ["synctree-fleet", "synctree-events"])
def test_python_program_prints_the_package_version(root, package_directory, name):
    (package,) = package_directory.glob("synctree-fleet_*.deb")
    version = package.name.split("_")[1]
    assert run_command(root / "usr/bin" / name, "--version").stdout == f"{name} {version}\n"


def test_unpacked_fleet_tool_plans_its_sample(root, tmp_path):
    samples = root / "usr/share/synctree/fleet/samples"
    arguments = ["plan", samples / "inventory.csv", "--classes", samples / "classes.toml"]
    run_command(
        root / "usr/bin/synctree-fleet", *arguments, "--output", tmp_path, expected_status=1
    )
    run_command(root / "usr/bin/synctreectl", "check-config", tmp_path / "configs/hill.toml")


def test_unpacked_lab_runs_the_demo(root, tmp_path):
    lab, scenario = root / "usr/bin/synctree-lab", root / "usr/share/synctree/scenarios/demo.toml"
    run_command(lab, "run", scenario, "--output", "demo", cwd=tmp_path, timeout_s=600)
    report = read_report(tmp_path / "demo")
    assert report["mode"] == "run" and report["locked_ratio"] > 0.9


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the virtual machine is x86-64")
def test_service_from_installation_to_purge(package_directory, reader_example, tmp_path):
    files, machine = tmp_path / "files", tmp_path / "machine"
    shutil.copytree(os.getenv("SYNCTREE_PREVIOUS_PACKAGES", package_directory), files / "previous")
    shutil.copytree(package_directory, files / "current")
    shutil.copy(reader_example, files)
    shutil.copy(SOURCE_DIRECTORY / "tests/system/operate_service.sh", files)
    shutil.copy(SOURCE_DIRECTORY / "tests/system/check_stacked_interfaces.sh", files)
    packages = list_dependencies(files.glob("*/*.deb")) | {"chrony", "curl", "openssl"}
    create_machine(machine, packages, files)
    for phase in ("install", "upgrade"):
        console_output = boot_machine(machine, f"/bin/bash /mnt/operate_service.sh {phase}")
        assert f"PASSED {phase}" in console_output, console_output
