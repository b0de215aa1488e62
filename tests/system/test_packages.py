"""The Debian packages, built from a clone and unpacked outside the checkout."""

import json
import os
import shutil

from harness import SOURCE_DIRECTORY, run_command


def clone_working_tree(directory):
    """Returns a clone, from a local git URL, that includes any uncommitted changes."""
    origin, clone = directory / "origin.git", directory / "clone"
    git = ["git", f"--git-dir={origin}", f"--work-tree={SOURCE_DIRECTORY}"]
    run_command("git", "init", "--bare", origin)
    run_command(*git, "add", "--all")
    run_command(*git, "-c", "user.name=test", "-c", "user.email=test@test", "commit", "-m", "test")
    run_command("git", "clone", origin.as_uri(), clone)
    return clone


def check_systemd_unit(root):
    unit_path = root / "synctreed.service"
    unit_text = (root / "usr/lib/systemd/system/synctreed.service").read_text()
    unit_path.write_text(unit_text.replace("=/usr/bin/", f"={root}/usr/bin/"))
    assert "synctreed" not in run_command("systemd-analyze", "verify", "--man=no", unit_path).stderr
    run_command("systemd-analyze", "security", "--offline=yes", "--threshold=25", unit_path)


def check_reader_example(root):
    (package_file,) = root.rglob("synctree.pc")
    flags = run_command("pkg-config", "--cflags", "--libs", package_file).stdout.split()
    source_path = root / "usr/share/synctree/examples/read_clock.c"
    run_command("cc", source_path, *flags, f"-Wl,-rpath={package_file.parents[1]}", cwd=root)
    assert "not a clock page" in run_command(root / "a.out", source_path, expected_status=1).stderr


def test_packages_from_a_clone_run_the_demo(tmp_path):
    clone, root = clone_working_tree(tmp_path), tmp_path / "root"
    environment = os.environ | {"CCACHE_BASEDIR": str(clone)}
    run_command("nice", "-n", 19, clone / "run", "package", env=environment, timeout_s=3600)
    package_paths = sorted((clone / "build/packages").iterdir())
    package_names = {path.name.split("_")[0] for path in package_paths}
    assert package_names == {"synctree", "synctree-lab", "libsynctree0", "libsynctree-dev"}
    for path in package_paths:
        run_command("dpkg-deb", "--extract", path, root)
    shutil.rmtree(clone)

    check_systemd_unit(root)
    check_reader_example(root)
    for name in ("synctreed", "synctreectl", "synctreed.toml", "synctree-lab", "libsynctree"):
        assert f"{name} - " in run_command("man", "-M", root / "usr/share/man", name).stdout

    lab, scenario = root / "usr/bin/synctree-lab", root / "usr/share/synctree/scenarios/demo.toml"
    run_command(lab, "run", scenario, "--output", "demo", cwd=tmp_path, timeout_s=600)
    report = json.loads((tmp_path / "demo/report.json").read_text())
    assert report["mode"] == "run" and report["locked_ratio"] > 0.9
