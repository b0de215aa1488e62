"""Unmodified phc2sys reads the management socket and the simulated PHC of a radio in the lab."""

import re
import shutil
from pathlib import Path
from subprocess import PIPE, STDOUT

import pytest

from harness import run_command, wait_until
from test_ptp4l_lab import make_node, prepare_lab_command, read_trace_by_node

# phc2sys 3 creates its own socket in /run, and phc2sys 4 resolves the path of the PHC.
HOST_SETUP_SCRIPT = """ip link set lo up
mount -t tmpfs tmpfs /run
mkdir /run/dev
mount --rbind /dev /run/dev
mount -t tmpfs tmpfs /dev
ln -s /run/dev/null /run/dev/shm /run/dev/urandom /dev
touch /dev/ptp1
"""


def read_node_environment(lab, node_directory):
    """Returns the variables that give a process the simulated clocks of that node."""
    for children_path in Path(f"/proc/{lab.pid}/task").glob("*/children"):
        for pid in children_path.read_text().split():
            if str(node_directory) in Path(f"/proc/{pid}/cmdline").read_text():
                return Path(f"/proc/{pid}/environ").read_text().strip("\0").split("\0")
    return None


def create_private_host(network):
    """Returns a command prefix for namespaces in which no process can adjust the host's clock."""
    kinds = ["--mount", "--ipc"]
    prefix = network.create_namespace("unshare", "--map-root-user", *kinds)[1] + kinds
    run_command(*prefix, "sh", "-ec", HOST_SETUP_SCRIPT)
    return prefix


def start_phc2sys(network, prefix, node_directory, *options):
    """Returns the path of its log."""
    log_path = network.directory / f"phc2sys{options[0]}.log"
    command = [*prefix, shutil.which("phc2sys"), "-mq", "-n", 44, "-E", "ntpshm", *options]
    with log_path.open("w") as log:
        socket_path = node_directory / "management.sock"
        network.start_process(*command, "-z", socket_path, stdout=log, stderr=STDOUT)
    return log_path


def read_offsets_ns(log_path):
    return [int(text) for text in re.findall(r"offset +(-?\d+)", log_path.read_text())]


@pytest.mark.parametrize("steer_phc", [True, False])
def test_phc2sys_follows_only_a_steered_phc_that_is_locked(network, tmp_path, steer_phc):
    nodes = [make_node("gm", "grandmaster"), make_node("radio", "radio", "gm")]
    crash = {"at_s": 30, "action": "crash", "nodes": ["gm"]}
    command = prepare_lab_command(
        tmp_path, nodes, None, duration_s=38, steer_phc=steer_phc, event=[crash]
    )
    prefix = create_private_host(network)
    lab = network.start_process(*prefix, *command, stderr=PIPE)
    directory = Path(lab.stderr.readline().split()[-1]) / "radio"
    environment = wait_until(lambda: read_node_environment(lab, directory), "the radio starts")
    wait_until((directory / "management.sock").exists, "the radio opens its socket")
    prefix += ["env", *environment]
    waiting_log = start_phc2sys(network, prefix, directory, "-w", "-s", "/dev/ptp1")
    automatic_log = start_phc2sys(network, prefix, directory, "-a", "-r")
    errors = lab.communicate(timeout=120)[1]
    assert lab.returncode == 0, errors
    assert "locked" in {row.state for row in read_trace_by_node(tmp_path)["radio"]}

    for log_path in (waiting_log, automatic_log):
        assert bool(read_offsets_ns(log_path)) == steer_phc, log_path.read_text()
    assert "changed state" in automatic_log.read_text().rpartition("offset")[2]
