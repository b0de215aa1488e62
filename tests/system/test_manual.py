"""The complete examples in the manual work as printed."""

import os

from harness import SYNCTREE_LAB, SYNCTREECTL, run_command
from manual import find_example


def test_loopback_example_locks(network):
    prefix = network.create_loopback_namespace()
    script = "trap 'kill $(jobs -p)' EXIT\n"
    script += find_example("deployment.md", "sh", "gm.toml")
    environment = {"PATH": f"{SYNCTREECTL.parent}:{os.getenv('PATH')}", "TMPDIR": network.directory}
    result = run_command(*prefix, "bash", "-ec", script, env=environment, cwd=network.directory)
    assert "Locked." in result.stdout


def test_configuration_example_is_valid(tmp_path):
    path = tmp_path / "synctreed.toml"
    path.write_text(find_example("configuration.md", "toml"))
    assert "valid relay configuration" in run_command(SYNCTREECTL, "check-config", path).stdout


def test_scenario_example_keeps_every_promise(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(find_example("scenarios.md", "toml"))
    run_command(
        SYNCTREE_LAB, "simulate", path, "--output", tmp_path, "--threads", 1, expected_status=0
    )
