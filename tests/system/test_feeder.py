"""`synctreectl reference feed` behind the real ts2phc and gpsd, with the packaged command lines."""

import json
import re
import subprocess
import sys
import time

import pytest

from gnss_receiver import GnssReceiver
from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, SYNCTREECTL, SYNCTREED, UTC_OFFSET_S
from harness import run_command, wait_until
from mock_kernel import MockKernel

# gpsd has no PPS input on a pseudo-terminal, so this filter adds a pulse after each position.
ADD_PULSES = """
import json, sys, time
for line in sys.stdin:
    print(line, end="", flush=True)
    if '"TPV"' in line:
        seconds, nanoseconds = divmod(time.time_ns(), 10**9)
        times = dict(real_sec=seconds, real_nsec=nanoseconds)
        times |= dict(clock_sec=seconds, clock_nsec=nanoseconds)
        print(json.dumps({"class": "PPS"} | times), flush=True)
"""


def read_packaged_command(program):
    unit = (SOURCE_DIRECTORY / f"packaging/synctree-{program}.service").read_text()
    return re.findall(r"-c '/usr/s?bin/(.*) \|", unit)[0].split()


@pytest.fixture
def receiver(network):
    gnss_receiver = GnssReceiver(network.directory)
    yield gnss_receiver
    gnss_receiver.close()


@pytest.fixture
def namespace_prefix(network):
    """In a user namespace, no program can adjust the host's clock."""
    _, prefix = network.create_namespace("unshare", "--map-root-user")
    run_command(*prefix, "ip", "link", "add", "eth0", "up", "type", "veth")
    run_command(*prefix, "ip", "link", "set", "lo", "up")
    return prefix


@pytest.fixture
def start_pipeline():
    processes: list[subprocess.Popen[bytes]] = []

    def start_commands(*commands):
        for command in commands:
            source = processes[-1].stdout if processes else None
            arguments = [str(argument) for argument in command]
            processes.append(subprocess.Popen(arguments, stdin=source, stdout=subprocess.PIPE))

    yield start_commands
    for process in processes:
        with process:
            process.kill()


@pytest.fixture(params=["grandmaster", "radio"])
def daemon(request):
    node = request.getfixturevalue(request.param)
    source = "lease" if request.param == "grandmaster" else "pulses"
    node.config["reference"] = {"source": source, "max_error_ns": 10_000}
    return node


def make_feed_command(daemon, program):
    command = [SYNCTREECTL, "--socket", daemon.socket_path, "reference", "feed", program]
    return [*command, "--utc-offset-s", UTC_OFFSET_S]


def check_outage_and_restart(daemon, receiver, command):
    status = daemon.wait_for_status(state="locked", clock_class=6, utc_offset_valid=True)
    assert status["grandmaster"] == status["identity"]
    receiver.has_fix = False
    daemon.wait_for_status(state="holdover")
    daemon.stop()
    receiver.has_fix = True
    daemon.start(command).wait_for_status(state="locked")


def test_ts2phc(network, daemon, receiver, namespace_prefix, start_pipeline):
    daemon.config["network"].update(interface="eth0", timestamping="hardware")
    command = [*namespace_prefix, *MockKernel(network.directory).command_prefix, SYNCTREED]
    daemon.start(command)
    environment = [f"LD_PRELOAD={BUILD_DIRECTORY}/test-bin/libmock_pulse_input.so"]
    environment += [f"MOCK_PULSE_FIFO={receiver.fifo_path}"]
    # ts2phc has no time of day once its leap second table has expired. This one lasts until 2089.
    leap_path = network.directory / "leap-seconds.list"
    leap_path.write_text(f"#@\t5990000000\n3692217600\t{UTC_OFFSET_S}\n")
    config_path = network.directory / "ts2phc.conf"
    config_path.write_text(
        f"[global]\nts2phc.nmea_serialport {receiver.device_path}\nleapfile {leap_path}\n"
        f"free_running {int(daemon.name == 'radio')}\n[/dev/ptp0]\n"
    )
    ts2phc = [*namespace_prefix, "env", *environment, *read_packaged_command("ts2phc")]
    start_pipeline([*ts2phc, "-f", config_path], make_feed_command(daemon, "ts2phc"))
    check_outage_and_restart(daemon, receiver, command)

    receiver.phc_error_ns = 300_000
    status = daemon.wait_for_status(state="holdover")
    if daemon.name == "radio":
        assert status["local_reference"]["condition"] == "disputed"
        assert status["bound_ns"] > 300_000


def test_gpsd(network, daemon, receiver, namespace_prefix, start_pipeline):
    daemon.start()
    # As root, gpsd would change to a user that the namespace lacks.
    gpsd = [*namespace_prefix, "unshare", "--ipc", "--map-user=1", "--map-group=1", "gpsd"]
    network.start_process(*gpsd, "--foreground", "--nowait", "--readonly", receiver.device_path)
    wait_until(lambda: "2947" in run_command(*namespace_prefix, "ss", "-ltn").stdout, "gpsd starts")
    start_pipeline(
        [*namespace_prefix, *read_packaged_command("gpsd")],
        [sys.executable, "-c", ADD_PULSES],
        make_feed_command(daemon, "gpsd"),
    )
    check_outage_and_restart(daemon, receiver, [SYNCTREED])
    assert daemon.get_status()["time_ns"] / 1e9 == pytest.approx(
        time.time() + UTC_OFFSET_S, abs=0.9
    )


def test_feeder_reports_stale_pulses_and_the_end_of_its_input(grandmaster):
    grandmaster.config["reference"] = {"source": "lease"}
    grandmaster.start()
    seconds = int(time.time()) - 10
    pulse: dict[str, object] = dict(real_sec=seconds, real_nsec=0, clock_sec=seconds, clock_nsec=0)
    reports: list[dict[str, object]] = [{"class": "TPV", "mode": 3}, {"class": "PPS", **pulse}] * 5
    text = "".join(json.dumps(report) + "\r\n\r\n" for report in reports)
    result = grandmaster.run_ctl("reference", "feed", "gpsd", input=text, expected_status=1)
    assert result.stderr.count("not from the last 2 s") == 1
    assert "standard input has ended" in result.stderr
    assert grandmaster.get_status()["state"] == "free-running"


def test_feeder_rejects_input_that_is_not_from_gpsd(grandmaster):
    result = grandmaster.run_ctl("reference", "feed", "gpsd", input="$GPRMC\n", expected_status=2)
    assert "must be gpsd's JSON reports" in result.stderr
