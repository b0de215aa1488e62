"""`synctreectl reference feed` behind the real ts2phc and gpsd, with the packaged command lines."""

import calendar
import json
import re
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from gnss_receiver import PHC_OFFSET_S, GnssReceiver
from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, SYNCTREECTL, SYNCTREED, UTC_OFFSET_S
from harness import run_command, wait_until
from mock_kernel import MockKernel, make_adjtimex_prefix
from monitoring import METRICS_PORT, enable_metrics, fetch_http
from page_sections import read_section

GPSD_FIX = {"class": "TPV", "mode": 3}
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


def make_feed_command(daemon, program, utc_offset_s=UTC_OFFSET_S):
    command = [SYNCTREECTL, "--socket", daemon.socket_path, "reference", "feed", program]
    return command if utc_offset_s is None else [*command, "--utc-offset-s", utc_offset_s]


def check_outage_and_restart(daemon, receiver, command):
    status = daemon.wait_for_status(state="locked", clock_class=6, utc_offset_valid=True)
    assert status["grandmaster"] == status["identity"]
    receiver.has_fix = False
    daemon.wait_for_status(state="holdover")
    daemon.stop()
    receiver.has_fix = True
    daemon.start(command).wait_for_status(state="locked")


def start_on_mock_phc(network, daemon, namespace_prefix):
    """Returns the daemon's command."""
    daemon.config["network"].update(interface="eth0", timestamping="hardware")
    command = [*namespace_prefix, *MockKernel(network.directory).command_prefix, SYNCTREED]
    daemon.start(command)
    return command


def make_ts2phc_command(daemon, receiver, table_expiry_ntp_s=5_990_000_000, entry_delay_s=0):
    environment = [f"LD_PRELOAD={BUILD_DIRECTORY}/test-bin/libmock_pulse_input.so"]
    environment += [f"MOCK_PULSE_FIFO={receiver.fifo_path}"]
    leap_path = daemon.directory / "leap-seconds.list"
    leap_path.write_text(f"#@\t{table_expiry_ntp_s}\n3692217600\t{UTC_OFFSET_S}\n")
    if receiver.leap_tai_s != float("inf"):
        with leap_path.open("a") as table:
            utc_s = receiver.leap_tai_s - UTC_OFFSET_S + entry_delay_s
            print(utc_s + 2_208_988_800, UTC_OFFSET_S + 1, file=table)
    config_path = daemon.directory / "ts2phc.conf"
    config_path.write_text(
        f"[global]\nts2phc.nmea_serialport {receiver.device_path}\nleapfile {leap_path}\n"
        f"free_running {int(daemon.name == 'radio')}\n[/dev/ptp0]\n"
    )
    words = ["exec", "env", *environment, *read_packaged_command("ts2phc"), f"-f {config_path}"]
    return ["sh", "-c", " ".join(words)]


def start_logged_ts2phc(
    network, daemon, receiver, namespace_prefix, utc_offset_s=UTC_OFFSET_S, **options
):
    """Returns the path of the feeder's log. `options` go to `make_ts2phc_command`."""
    command = make_ts2phc_command(daemon, receiver, **options)
    ts2phc = network.start_process(*namespace_prefix, *command, stdout=subprocess.PIPE)
    log_path = network.directory / "feeder.log"
    with log_path.open("w") as log, ts2phc.stdout:
        command = make_feed_command(daemon, "ts2phc", utc_offset_s)
        network.start_process(*command, stdin=ts2phc.stdout, stderr=log)
    return log_path


def kill_ts2phc(network):
    """Ends the two processes of the last `start_logged_ts2phc`."""
    ts2phc, feeder = network.processes[-2:]
    ts2phc.kill()
    feeder.wait()


def test_ts2phc(network, daemon, receiver, namespace_prefix, start_pipeline):
    command = start_on_mock_phc(network, daemon, namespace_prefix)
    ts2phc = [*namespace_prefix, *make_ts2phc_command(daemon, receiver)]
    start_pipeline(ts2phc, make_feed_command(daemon, "ts2phc"))
    check_outage_and_restart(daemon, receiver, command)

    receiver.phc_error_ns = 300_000
    status = daemon.wait_for_status(state="holdover")
    if daemon.name == "radio":
        assert status["local_reference"]["condition"] == "disputed"
        assert status["bound_ns"] > 300_000


def test_pulse_event_after_a_prompt_rmc_gives_a_lock(network, daemon, receiver, namespace_prefix):
    if not run_command("ts2phc", "-v").stdout.startswith("3."):
        pytest.skip("ts2phc 4.4 needs a negative ts2phc.nmea_delay")
    receiver.delay_s = 0.1
    receiver.event_delay_s = 0.2
    start_on_mock_phc(network, daemon, namespace_prefix)
    start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    time_ns = daemon.wait_for_status(state="locked")["time_ns"]
    assert time_ns / 1e9 == pytest.approx(time.time() + PHC_OFFSET_S, abs=0.9)


def start_with_ntp(network, daemon, receiver, namespace_prefix, error_s, max_error_us=500_000):
    """The receiver and the PHC are `error_s` ahead of the system clock. Returns the mock kernel."""
    kernel = MockKernel(network.directory)
    daemon.config["network"].setdefault("interface", "eth0")
    daemon.config["network"]["timestamping"] = "hardware"
    receiver.phc_offset_s = UTC_OFFSET_S + error_s
    kernel.driver.phc_offset_ns = round((receiver.phc_offset_s - PHC_OFFSET_S) * 1e9)
    daemon.start(
        [*namespace_prefix, *make_adjtimex_prefix(max_error_us), *kernel.command_prefix, SYNCTREED]
    )
    return kernel


@pytest.mark.parametrize("error_s", [-1, 2], ids=["late_sentence", "default_leap_count"])
def test_synchronized_system_clock_refuses_a_wrong_second(
    network, daemon, receiver, namespace_prefix, error_s
):
    kernel = start_with_ntp(network, daemon, receiver, namespace_prefix, error_s)
    log_path = start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    expected_text = f"{error_s:+} s from the synchronized system clock"
    wait_until(lambda: expected_text in log_path.read_text(), "the feeder logs the refusal")
    assert daemon.run_ctl("wait-locked", "--timeout-s", 20, expected_status=None).returncode != 0

    receiver.phc_offset_s = UTC_OFFSET_S
    kernel.driver.phc_offset_ns -= error_s * 10**9
    daemon.wait_for_status(state="locked")


@pytest.mark.parametrize("is_same_second", [True, False], ids=["wrong_ntp", "wrong_receiver"])
@pytest.mark.parametrize("daemon", ["grandmaster"], indirect=True)
def test_only_a_confirmed_second_outlasts_a_restart(
    network, daemon, receiver, namespace_prefix, is_same_second
):
    start_with_ntp(network, daemon, receiver, namespace_prefix, 0)
    start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    daemon.wait_for_status(state="locked")
    kill_ts2phc(network)
    daemon.stop()
    if is_same_second:
        # The system clock cannot move back, so the receiver, the PHC and the stored offset advance.
        # The edited verdict is written as release 0.7.0 did, and the next start imports it.
        verdict = read_section(daemon.page_path, "second_verdict").decode()
        time_ns, offset_ns, other_fields = verdict.split(maxsplit=2)
        path = Path(f"{daemon.socket_path}.second")
        path.write_text(f"{time_ns} {int(offset_ns) + 2 * 10**9} {other_fields}")
    start_with_ntp(network, daemon, receiver, namespace_prefix, 2)
    log_path = start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    if is_same_second:
        daemon.wait_for_status(state="locked", clock_class=6)
    else:
        wait_until(lambda: "+2 s from the" in log_path.read_text(), "the feeder logs the refusal")
        assert daemon.get_status()["state"] != "locked"


@pytest.mark.parametrize("daemon", ["radio"], indirect=True)
def test_holdover_covers_a_system_clock_that_refutes_the_locked_second(
    network, daemon, receiver, namespace_prefix
):
    start_with_ntp(network, daemon, receiver, namespace_prefix, 2, max_error_us=16_000_000)
    log_path = start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    daemon.wait_for_status(state="locked")
    wait_until(lambda: b"checkpoint" in daemon.page_path.read_bytes(), "the lock is stored")
    daemon.stop()
    start_with_ntp(network, daemon, receiver, namespace_prefix, 2)
    wait_until(lambda: "+2 s from the" in log_path.read_text(), "the feeder logs the refusal")
    wait_until(lambda: 2e9 < daemon.get_status()["bound_ns"] < 257e9, "the bound covers both times")


@pytest.mark.parametrize("error_s", [0, 2, 1000])
def test_holdover_without_pulses_is_compared_with_the_system_clock(
    network, daemon, receiver, namespace_prefix, error_s
):
    start_with_ntp(network, daemon, receiver, namespace_prefix, error_s, max_error_us=16_000_000)
    start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    daemon.wait_for_status(state="locked")
    receiver.has_fix = False
    daemon.wait_for_status(state="holdover")
    daemon.stop()
    start_with_ntp(network, daemon, receiver, namespace_prefix, error_s)
    wait_until(lambda: daemon.get_status()["bound_ns"] > error_s * 1e9, "the bound covers error_s")
    time.sleep(1)  # Further comparisons must not widen the bound again.
    # A radio revokes the set of its only source, which leaves a bound of at least 256 s.
    expected_s = max(error_s, 256) if error_s and daemon.name == "radio" else error_s
    assert daemon.get_status()["bound_ns"] < (expected_s + 1) * 1e9


@pytest.mark.parametrize("daemon", ["radio"], indirect=True)
def test_refusal_outlasts_a_change_to_another_wrong_second(
    network, daemon, receiver, namespace_prefix
):
    # A maxerror of 1.5 s refutes an offset of 2 s, but not one of 1 s.
    kernel = start_with_ntp(network, daemon, receiver, namespace_prefix, 2, max_error_us=1_500_000)
    log_path = start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    wait_until(lambda: "+2 s from the" in log_path.read_text(), "the feeder logs the refusal")
    receiver.phc_offset_s -= 1
    kernel.driver.phc_offset_ns -= 10**9
    assert daemon.run_ctl("wait-locked", "--timeout-s", 25, expected_status=None).returncode != 0


def test_refused_second_outlasts_a_restart_without_ntp(network, daemon, receiver, namespace_prefix):
    start_with_ntp(network, daemon, receiver, namespace_prefix, 2)
    log_path = start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    wait_until(lambda: "+2 s from the" in log_path.read_text(), "the feeder logs the refusal")
    daemon.stop()
    kernel = start_with_ntp(network, daemon, receiver, namespace_prefix, 2, max_error_us=16_000_000)
    assert daemon.run_ctl("wait-locked", "--timeout-s", 25, expected_status=None).returncode != 0

    # Without NTP, a grandmaster refuses every change of the second.
    if daemon.name == "radio":
        receiver.phc_offset_s = UTC_OFFSET_S
        kernel.driver.phc_offset_ns -= 2 * 10**9
        daemon.wait_for_status(state="locked")


@pytest.mark.parametrize("utc_offset_s", [UTC_OFFSET_S, None], ids=["corrected", "removed"])
def test_refusal_by_the_system_clock_ends_with_its_cause(
    network, daemon, receiver, namespace_prefix, utc_offset_s
):
    # A maxerror of 1.5 s refutes an offset of 2 s, but cannot confirm one of 0 s.
    start_with_ntp(network, daemon, receiver, namespace_prefix, 0, max_error_us=1_500_000)
    log_path = start_logged_ts2phc(network, daemon, receiver, namespace_prefix, UTC_OFFSET_S + 2)
    wait_until(lambda: "-2 s from the" in log_path.read_text(), "the feeder logs the refusal")
    kill_ts2phc(network)
    start_logged_ts2phc(network, daemon, receiver, namespace_prefix, utc_offset_s)
    daemon.wait_for_status(state="locked")


@pytest.mark.parametrize(
    "has_locked, errors_s, max_error_us, expected_text",
    [
        (False, [2, 0], 500_000, "ts2phc must restart"),
        (False, [0, 0], 500_000, "input has ended"),
        (False, [2, 5], 500_000, "input has ended"),
        (False, [2, 0], 16_000_000, "input has ended"),
        (True, [2, 0], 500_000, "input has ended"),
    ],
    ids=["almanac", "pending_first_step", "wrong_second", "no_ntp", "holdover"],
)
@pytest.mark.parametrize("daemon", ["grandmaster"], indirect=True)
def test_feeder_exits_only_for_a_safe_step(
    network, daemon, receiver, namespace_prefix, has_locked, errors_s, max_error_us, expected_text
):
    daemon.config["reference"]["holdover_budget_ns"] = 100_000
    start_with_ntp(network, daemon, receiver, namespace_prefix, 2, max_error_us)
    if has_locked:

        def is_serving_after_renewal():
            daemon.run_ctl("reference", "renew")
            return daemon.get_status()["state"] != "free-running"

        wait_until(is_serving_after_renewal, "the lease gives a lock")
    errors_s = [errors_s[0], *[errors_s[1]] * 3]  # The feeder counts two seconds itself.
    phc_time_s = int(time.time()) + UTC_OFFSET_S + 2 - len(errors_s)
    text = "".join(
        f"ts2phc[{time.monotonic() - time.time() % 1 + index:.3f}]: {message}\n"
        for index, error_s in enumerate(errors_s)
        for message in make_version_3_log(
            time_s=phc_time_s + index + error_s - 2, offset_ns=(2 - error_s) * 10**9
        )
    )
    text = make_option_lines(is_free_running=False) + text
    log = run_command(*make_feed_command(daemon, "ts2phc"), input=text, expected_status=1).stderr
    assert "restart" in log
    assert expected_text in log.splitlines()[-1]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the log is that of a correct receiver"
)
@pytest.mark.parametrize("daemon", ["radio"], indirect=True)
def test_wrong_second_without_another_source_gives_no_lock(
    network, daemon, receiver, namespace_prefix
):
    receiver.sentence_error_s = 2
    start_on_mock_phc(network, daemon, namespace_prefix)
    start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    if daemon.run_ctl("wait-locked", "--timeout-s", 90, expected_status=None).returncode == 0:
        pytest.fail("the radio is locked 2 s off")


@pytest.mark.parametrize(
    "daemon, error_s, delay_s", [("grandmaster", 2, 0.2), ("radio", -1, 0.8)], indirect=["daemon"]
)
def test_changed_second_is_refused_until_it_returns(
    network, daemon, receiver, namespace_prefix, error_s, delay_s
):
    kernel = MockKernel(network.directory)
    start_on_mock_phc(network, daemon, namespace_prefix)
    log_path = start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    daemon.wait_for_status(state="locked")
    receiver.delay_s = delay_s
    time.sleep(4)
    # ts2phc steps the PHC of a grandmaster to the wrong second.
    receiver.phc_offset_s += error_s
    kernel.driver.phc_offset_ns += error_s * 10**9
    receiver.delay_s = 0.2
    wait_until(lambda: "changed by whole seconds" in log_path.read_text(), "the pulses are refused")
    assert daemon.run_ctl("wait-locked", "--timeout-s", 10, expected_status=None).returncode != 0

    receiver.phc_offset_s -= error_s
    kernel.driver.phc_offset_ns -= error_s * 10**9
    daemon.wait_for_status(state="locked")


@pytest.mark.parametrize("daemon", ["grandmaster"], indirect=True)
def test_changed_second_is_refused_after_a_feeder_restart_until_a_reset(
    network, daemon, receiver, namespace_prefix
):
    kernel = MockKernel(network.directory)
    start_on_mock_phc(network, daemon, namespace_prefix)
    start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    daemon.wait_for_status(state="locked")
    time.sleep(5)
    kill_ts2phc(network)
    receiver.phc_offset_s += 2
    kernel.driver.phc_offset_ns += 2 * 10**9
    log_path = start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    wait_until(lambda: "changed by whole seconds" in log_path.read_text(), "the pulses are refused")
    assert daemon.get_status()["state"] != "locked"
    daemon.run_ctl("reset-clock")
    daemon.wait_for_status(state="locked")


@pytest.mark.parametrize("has_holdover_budget", [False, True])
@pytest.mark.parametrize("daemon", ["grandmaster"], indirect=True)
def test_clients_cover_a_refutation_beyond_any_declaration(
    network, daemon, receiver, namespace_prefix, has_holdover_budget
):
    error_s = 1000
    daemon.config["network"]["interface"] = "lo"
    if has_holdover_budget:
        daemon.config["reference"]["holdover_budget_ns"] = 100_000
    relay = network.add_daemon("relay", "relay", [daemon])
    radio = network.add_daemon("radio", "radio", [relay])
    start_with_ntp(network, daemon, receiver, namespace_prefix, error_s, max_error_us=16_000_000)
    start_logged_ts2phc(network, daemon, receiver, namespace_prefix)
    for client in (relay, radio):
        client.start([*namespace_prefix, SYNCTREED]).wait_for_status(state="locked")
    daemon.stop()
    start_with_ntp(network, daemon, receiver, namespace_prefix, error_s)
    wait_until(lambda: radio.get_status()["bound_ns"] >= 256e9, "the radio revokes its time")
    time.sleep(2)
    assert daemon.get_status()["bound_ns"] > error_s * 1e9
    assert all(client.get_status()["bound_ns"] > error_s * 1e9 for client in (relay, radio))


@pytest.mark.parametrize("has_moved", [False, True])
@pytest.mark.parametrize("daemon", ["grandmaster"], indirect=True)
def test_system_clock_that_moved_confirms_no_changed_second(
    network, daemon, receiver, namespace_prefix, has_moved
):
    start_with_ntp(network, daemon, receiver, namespace_prefix, 0)
    request = dict(version=1, command="reference-pulse", is_phc=True, leap_s=0)
    request |= dict(has_changed_second=True, has_system_clock_moved=has_moved)
    for _ in range(4):
        time.sleep(0.6)
        time_ns = time.time_ns() + UTC_OFFSET_S * 10**9 - 10**6
        request |= dict(clock_time_ns=time_ns, true_time_ns=time_ns, utc_offset_s=UTC_OFFSET_S)
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(daemon.socket_path))
            connection.sendall(json.dumps(request).encode() + b"\n")
            reply = connection.recv(4096).decode()
    assert ("changed by whole seconds" in reply) == has_moved
    daemon.wait_for_status(state="free-running" if has_moved else "locked")


MISLABEL_MARK = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="ts2phc 3.1.1 steers by a mislabelled pulse"
)


@pytest.mark.parametrize("entry_delay_s", [pytest.param(0, marks=MISLABEL_MARK), 1])
@pytest.mark.parametrize("daemon", ["grandmaster"], indirect=True)
def test_ts2phc_keeps_the_lock_across_a_leap_second(
    network, daemon, receiver, namespace_prefix, entry_delay_s
):
    if not run_command("ts2phc", "-v").stdout.startswith("3."):
        pytest.skip("the defect is known only for ts2phc 3")
    start_on_mock_phc(network, daemon, namespace_prefix)
    receiver.leap_tai_s = leap_time_s = int(time.time()) + 30
    start_logged_ts2phc(network, daemon, receiver, namespace_prefix, entry_delay_s=entry_delay_s)
    daemon.wait_for_status(state="locked")
    time.sleep(leap_time_s + 5 - time.time())
    daemon.wait_for_status(state="locked")
    if daemon.read_state_changes() != ["locked"]:
        pytest.fail("the grandmaster lost its lock")


def start_gpsd(network, receiver, namespace_prefix):
    # As root, gpsd would change to a user that the namespace lacks.
    gpsd = [*namespace_prefix, "unshare", "--ipc", "--map-user=1", "--map-group=1", "gpsd"]
    network.start_process(*gpsd, "--foreground", "--nowait", "--readonly", receiver.device_path)
    wait_until(lambda: "2947" in run_command(*namespace_prefix, "ss", "-ltn").stdout, "gpsd starts")


def start_logged_gpsd(network, receiver, namespace_prefix):
    """Returns the path of the file that receives gpsd's reports."""
    receiver.sends_fix_details = True
    start_gpsd(network, receiver, namespace_prefix)
    log_path = network.directory / "reports.json"
    with log_path.open("w") as log:
        network.start_process(*namespace_prefix, *read_packaged_command("gpsd"), stdout=log)
    return log_path


OMISSION_MARK = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="gpsd 3.22 takes 23:59:60 for 00:00:00"
)


@pytest.mark.parametrize("has_leap_second", [pytest.param(True, marks=OMISSION_MARK), False])
def test_gpsd_times_every_second_at_midnight(network, receiver, namespace_prefix, has_leap_second):
    """After a second without a TOFF, gpsd omits a pulse, and a grandmaster's lease can expire."""
    log_path = start_logged_gpsd(network, receiver, namespace_prefix)

    def list_timed_seconds():
        pattern = r'"class":"TOFF".*?"real_sec":(\d+),'
        return [int(text) for text in re.findall(pattern, log_path.read_text())]

    wait_until(list_timed_seconds, "gpsd reports TOFF")
    receiver.stop_reports()
    midnight_s = calendar.timegm((time.gmtime().tm_year + 1, 7, 1, 0, 0, 0))
    seconds = [time.gmtime(midnight_s + offset_s) for offset_s in range(-5, 5)]
    if has_leap_second:
        seconds.insert(5, time.struct_time((*seconds[4][:5], 60, *seconds[4][6:])))
    for utc in seconds:
        receiver.send_sentences(utc)
        time.sleep(0.2)
    wait_until(lambda: midnight_s + 4 in list_timed_seconds(), "gpsd times the last second")
    omitted_count = len(seconds) - sum(time_s >= midnight_s - 5 for time_s in list_timed_seconds())
    assert 0 <= omitted_count <= 1
    if omitted_count > 0:
        pytest.fail("gpsd reports no TOFF for one second")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="gpsd 3.22 waits for the future date"
)
def test_gpsd_times_seconds_again_after_a_future_date(network, receiver, namespace_prefix):
    log_path = start_logged_gpsd(network, receiver, namespace_prefix)

    def count_reports(name):
        return log_path.read_text().count(f'"class":"{name}"')

    def wait_for_reports(name, report_count):
        total_count = count_reports(name) + report_count
        wait_until(lambda: count_reports(name) >= total_count, f"gpsd reports {name}")

    # Without a PPS input, TOFF shows the seconds that gpsd would give its pulses.
    wait_for_reports("TOFF", 2)
    receiver.sentence_error_s = 365 * 86_400
    wait_for_reports("TOFF", 3)
    receiver.sentence_error_s = 0
    wait_for_reports("TPV", 8)
    report_count = count_reports("TOFF")
    wait_for_reports("TPV", 12)
    if count_reports("TOFF") == report_count:
        pytest.fail("gpsd has fixes, but reports no TOFF")


def test_gpsd(network, daemon, receiver, namespace_prefix, start_pipeline):
    daemon.start()
    start_gpsd(network, receiver, namespace_prefix)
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


def test_ts2phc_with_an_expired_table_gives_no_lock(network, radio, receiver, namespace_prefix):
    radio.config["reference"] = {"source": "pulses", "max_error_ns": 10_000}
    start_on_mock_phc(network, radio, namespace_prefix)
    log_path = start_logged_ts2phc(
        network, radio, receiver, namespace_prefix, table_expiry_ntp_s=3_900_000_000
    )
    wait_until(lambda: "leap second table" in log_path.read_text(), "the feeder names the table")
    time.sleep(3)
    assert "receives pulses" not in log_path.read_text()
    assert radio.get_status()["local_reference"]["condition"] != "checking_frequency"


@pytest.fixture
def feed_ts2phc_log(network, radio, namespace_prefix):
    """Gives a function that passes messages of ts2phc to a radio, and returns the feeder's log."""
    radio.config["reference"] = {"source": "pulses", "max_error_ns": 10_000}
    start_on_mock_phc(network, radio, namespace_prefix)

    def feed_messages(*messages_by_second):
        # The log's CLOCK_MONOTONIC time, at a whole second of the system clock.
        log_time_s = time.monotonic() - time.time() % 1
        text = "".join(
            f"ts2phc[{log_time_s + index:.3f}]: {message}\n"
            for index, messages in enumerate(messages_by_second)
            for message in messages
        )
        text = make_option_lines() + text
        return radio.run_ctl("reference", "feed", "ts2phc", input=text, expected_status=1).stderr

    return feed_messages


def make_version_3_log(clock="/dev/ptp0", delay_ms=100, time_s=1_900_000_000, offset_ns=7):
    source_time = f"{time_s}.{(1000 - delay_ms) * 10**6}"
    return [f"{clock} extts index 0 at 0.0 corr 0 src {source_time} diff {offset_ns}"]


def make_version_4_log(delay_ms=250, suffix=""):
    return [
        "adding tstamp 1900000000.000000007 to clock /dev/ptp0",
        f"nmea delay: {delay_ms * 10**6} ns",
        f"/dev/ptp0 offset          7 s2 freq      +3{suffix}",
    ]


def make_option_lines(is_free_running=True):
    return (
        f"ts2phc[1.000]: config item (null).free_running is {int(is_free_running)}\n"
        "ts2phc[1.000]: config item (null).ts2phc.nmea_serialport is '/dev/ttyS0'\n"
    )


def test_feeder_reads_each_log_format_of_ts2phc(feed_ts2phc_log):
    for messages in (
        make_version_3_log(clock="[ts2phc.0.config] /dev/ptp0"),
        make_version_3_log(time_s=2_100_000_000, offset_ns=-2_099_999_940 * 10**9),
        ["PHC slave eth0 has ptp index 0", *make_version_3_log(clock="eth0")],
        ["/dev/ptp0 SKIP extts index 0 at 1899999999.100000000 src 0.0", *make_version_3_log()],
        make_version_4_log(),
    ):
        assert "receives pulses" in feed_ts2phc_log(messages), messages


@pytest.mark.parametrize("system_phase_s", [0.0, 0.3, 0.6, 0.9])
def test_feeder_measures_the_rmc_delay_of_ts2phc_4_without_cap_sys_time(
    network, radio, namespace_prefix, system_phase_s
):
    """ts2phc then logs the negated time of the sentence as its delay."""
    radio.config["reference"] = {"source": "pulses", "max_error_ns": 10_000}
    start_on_mock_phc(network, radio, namespace_prefix)
    pulse_time_s = time.monotonic() - time.time() % 1 + system_phase_s
    for sentence, fraction_ms, age_s, expected_text in (
        ("GPRMC,174602.00,A", 0, 0.9, "receives pulses"),
        ("GNRMC,174602,A", 0, 0.51, "receives pulses"),
        ("GNRMC,174602.800,A", 800, 0.1, "receives pulses"),
        ("GPRMC,174602.00,A", 0, 0.49, "within 495 ms"),
        ("GNRMC,174602.200,A", 200, 0.1, "within 495 ms"),
        ("GPRMC,174603.00,A", 0, 0.9, "does not show when"),
        ("GPGGA,174602.00,4807.038", 0, 0.9, "does not show when"),
    ):
        rmc_time_ms = (1_899_999_999 - UTC_OFFSET_S) * 1000 + fraction_ms
        lines = [f"ts2phc[{pulse_time_s - age_s:.3f}]: nmea sentence: {sentence}\n"]
        lines += [f"ts2phc[{pulse_time_s:.3f}]: {m}\n" for m in make_version_4_log(-rmc_time_ms)]
        text = make_option_lines() + "".join(lines)
        result = radio.run_ctl("reference", "feed", "ts2phc", input=text, expected_status=1)
        assert expected_text in result.stderr, text


def test_feeder_refuses_a_doubtful_pulse_of_ts2phc(feed_ts2phc_log):
    skipped_edge = "/dev/ptp0 SKIP extts index 0 at 1899999999.900000000 src 0.0"
    for messages, expected_text in (
        (make_version_3_log(clock="/dev/ptp1"), "from /dev/ptp1, but /dev/ptp0"),
        (make_version_3_log(clock="eth7"), 'PHC of "eth7" is unknown'),
        (make_version_3_log(delay_ms=600), "RMC"),
        (make_version_3_log(delay_ms=910), "RMC"),
        (make_version_4_log(delay_ms=750), "RMC"),
        (make_version_4_log(suffix=" holdover"), "no time of day"),
        (make_version_4_log(suffix=" coasting"), "does not know"),
        (["config item (null).free_running is 0", *make_version_4_log()], "set free_running 1"),
        ([skipped_edge, *make_version_3_log()], "wrong edge"),
        (["failed to open nmea source /dev/gnss0"] * 2, "failed to open"),
    ):
        log = feed_ts2phc_log(messages)
        assert log.count(expected_text) == 1
        assert "receives pulses" not in log


@pytest.mark.parametrize("error_s", [-1, 0, 1])
@pytest.mark.usefixtures("feed_ts2phc_log")
def test_feeder_that_joins_ts2phc_4_uses_no_shifted_second(radio, error_s):
    time_s = time.time()
    log_time_s = time.monotonic() - time_s % 1
    messages = [
        f"adding tstamp {int(time_s) + UTC_OFFSET_S}.000000007 to clock /dev/ptp0",
        "nmea delay: 250000000 ns",
        f"/dev/ptp0 offset {7 - error_s * 10**9}",
    ]
    text = "".join(f"ts2phc[{log_time_s:.3f}]: {message}\n" for message in messages)
    log = radio.run_ctl("reference", "feed", "ts2phc", input=text, expected_status=1).stderr
    assert ("does not follow from the RMC sentence" in log) == (error_s != 0)
    assert ("receives pulses" in log) == (error_s == 0)


def test_feeder_counts_the_seconds_of_doubtful_pulses(feed_ts2phc_log):
    def list_outcomes(*pulses):
        """Each pulse is the apparent delay of RMC, its error in seconds and the servo state."""
        messages = [
            make_version_3_log(
                "/dev/ptp0", delay_ms, 1_900_000_000 + index + error_s, -error_s * 10**9
            )
            + [f"/dev/ptp0 master offset 0 s{state} freq +0"]
            for index, (delay_ms, error_s, state) in enumerate(pulses)
        ]
        return re.findall("receives|must arrive", feed_ts2phc_log(*messages))

    prompt, delayed = (100, 0, 2), (950, 0, 2)
    assert list_outcomes(prompt, delayed, delayed, prompt, (600, -1, 0), prompt) == ["receives"]
    assert list_outcomes(prompt, *[delayed] * 3) == ["receives", "must arrive"]
    assert list_outcomes(prompt, *[(600, -1, 0)] * 2) == ["receives", "must arrive"]


def test_feeder_counts_the_two_ambiguous_pulses_of_version_4(feed_ts2phc_log):
    seconds = [make_version_4_log()]
    for index in (1, 2, 3):
        timestamp = f"adding tstamp {1_900_000_000 + index}.000000007 to clock /dev/ptp0"
        seconds.append([timestamp, "nmea: utc time stamp is ambiguous", "source ts not valid"])
        assert ("during a leap second" in feed_ts2phc_log(*seconds)) == (index == 3)


def make_gpsd_pulse(offset_ns=0):
    time_ns = time.time_ns()
    values = *divmod(time_ns - offset_ns, 10**9), *divmod(time_ns, 10**9)
    times = dict(zip(("real_sec", "real_nsec", "clock_sec", "clock_nsec"), values))
    return {"class": "PPS", **times}


def feed_gpsd_reports(daemon, *reports, **options):
    """Returns the feeder's log."""
    text = "".join(json.dumps(report) + "\n" for report in reports)
    return run_command(
        *make_feed_command(daemon, "gpsd", **options), input=text, expected_status=1
    ).stderr


def feed_until_locked(daemon, *fixes):
    def is_locked_after_pulse():
        feed_gpsd_reports(daemon, *fixes, make_gpsd_pulse())
        return daemon.get_status()["state"] == "locked"

    wait_until(is_locked_after_pulse, "the pulses give a lock")


def test_metrics_show_a_disputed_receiver(grandmaster, radio):
    radio.config["reference"] = {"source": "pulses", "max_error_ns": 10_000}
    enable_metrics(radio)
    grandmaster.start()
    radio.start().wait_for_status(state="locked")

    def has_metric_value(value):
        text = fetch_http(radio.address, METRICS_PORT, "/metrics")
        return f"\nsynctree_local_reference_disputed {value}\n" in text

    def is_disputed_after_pulse():
        feed_gpsd_reports(radio, GPSD_FIX, make_gpsd_pulse(offset_ns=100_000_000))
        return has_metric_value(1)

    assert has_metric_value(0)
    wait_until(is_disputed_after_pulse, "the receiver is disputed")


def test_receiver_over_the_budget_is_usable_but_not_active(grandmaster, radio):
    max_error_ns = 2 * radio.config["phase_budget_ns"]
    radio.config["reference"] = {"source": "pulses", "max_error_ns": max_error_ns}
    enable_metrics(radio)
    grandmaster.start()
    radio.start().wait_for_status(state="locked")

    def is_standby_after_pulse():
        feed_gpsd_reports(radio, GPSD_FIX, make_gpsd_pulse())
        lines = set(fetch_http(radio.address, METRICS_PORT, "/metrics").splitlines())
        return {"synctree_local_reference_usable 1", "synctree_local_reference_active 0"} <= lines

    wait_until(is_standby_after_pulse, "the receiver is usable and not active")


def test_feeder_refuses_a_default_leap_count_after_a_negative_leap_second(daemon):
    reports = GPSD_FIX | {"leapseconds": 18}, make_gpsd_pulse()
    log = feed_gpsd_reports(daemon.start(), *reports, utc_offset_s=36)
    assert "UTC offset is 37 s, but --utc-offset-s is 36" in log


def test_feeder_refuses_a_receiver_with_a_default_leap_count(daemon):
    fix = {"class": "TPV", "mode": 3, "leapseconds": 16}
    log = feed_gpsd_reports(daemon.start(), fix, make_gpsd_pulse())
    assert "UTC offset is 35 s, but --utc-offset-s is 37" in log
    assert "receives pulses" not in log


def test_feeder_names_a_gpsd_that_reports_no_pulses(daemon):
    log = feed_gpsd_reports(daemon.start(), *[GPSD_FIX] * 60, make_gpsd_pulse(), GPSD_FIX)
    assert log.count("restart gpsd") == 1


def test_gpsd_pulses_count_once_despite_unknown_modes(grandmaster):
    grandmaster.config["reference"] = {"source": "lease"}
    fixes = [{"class": "TPV", "mode": mode} for mode in (3, 0)]
    feed_gpsd_reports(grandmaster.start(), *[fixes[0], make_gpsd_pulse()] * 8)
    time.sleep(0.5)
    assert grandmaster.get_status()["state"] == "free-running"
    feed_until_locked(grandmaster, *fixes)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["crash", "pause"])
def test_holdover_covers_a_wrong_pulse_that_the_daemon_missed(grandmaster, signal_number):
    grandmaster.config["reference"] = {"source": "lease", "holdover_budget_ns": 400}
    grandmaster.config["oscillator"] = {"max_offset_ppb": 0.05, "max_wander_ppb": 0.02}
    for offset_ns, expected_class in ((300, 160), (7, 7)):
        feed_until_locked(grandmaster.start(), GPSD_FIX)
        grandmaster.send_signal(signal_number)
        feed_gpsd_reports(grandmaster, GPSD_FIX, make_gpsd_pulse(offset_ns))
        if signal_number == signal.SIGKILL:
            grandmaster.stop()
            grandmaster.start()
        grandmaster.send_signal(signal.SIGCONT)
        time.sleep(2)
        grandmaster.wait_for_status(clock_class=expected_class)
        grandmaster.stop()
