"""Every synctreectl command, against running daemons."""

import contextlib
import json
import os
import signal
import socket
import subprocess

import pytest

from harness import EVENT_PORT, SOURCE_DIRECTORY, SYNCTREECTL, SYNCTREED, run_command, wait_until


def test_status_gives_the_reason_until_locked(grandmaster, radio):
    radio.start()
    assert "free-running: no parent answers" in radio.run_ctl("status").stdout
    result = radio.run_ctl("wait-locked", "--timeout-s", 0.2, expected_status=1)
    assert "no parent answers" in result.stderr

    identity = grandmaster.start().get_status()["identity"]
    radio.run_ctl("wait-locked")
    status = radio.get_status()
    assert (status["state"], status["reason"], status["grandmaster"]) == ("locked", None, identity)
    source_row = radio.run_ctl("sources").stdout.splitlines()[1].split()
    assert source_row[:4] == ["grandmaster", f"{grandmaster.address}:{EVENT_PORT}", "yes", "usable"]
    client_row = grandmaster.run_ctl("clients").stdout.splitlines()[1].split()
    assert client_row[:4] == [f"{radio.address}:{EVENT_PORT}", status["identity"], "radio", "no"]


def test_wait_locked_waits_for_the_daemon_to_start(network, grandmaster):
    grandmaster.write_config()
    assert "cannot connect" in grandmaster.run_ctl("status", expected_status=1).stderr
    waiter = network.start_process(SYNCTREECTL, "--config", grandmaster.config_path, "wait-locked")
    grandmaster.start()
    assert waiter.wait() == 0


@pytest.mark.parametrize("role", ["grandmaster", "relay", "radio"])
def test_check_config_accepts_the_samples(role):
    path = SOURCE_DIRECTORY / f"packaging/samples/{role}.toml"
    assert f"valid {role} configuration" in run_command(SYNCTREECTL, "check-config", path).stdout


def test_reload_adds_a_parent_without_losing_lock(network, grandmaster, radio):
    alternate = network.add_daemon("alternate", "grandmaster").start()
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    radio.config["parent"].append(alternate.make_parent_table())
    radio.reload_config()
    radio.wait_for_usable_sources()
    del radio.config["parent"][0]
    radio.write_config()
    radio.send_signal(signal.SIGHUP)
    radio.wait_for_status(state="locked", parent="alternate")
    assert radio.read_state_changes() == ["locked"]


def test_reload_of_names_priorities_and_rates_keeps_the_measurements(grandmaster, radio):
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    radio.wait_for_exchanges(32)
    radio.config |= {"rate_hz": 64, "grant_duration_s": 10, "phase_budget_ns": 2_000_000}
    radio.config["parent"][0] |= {"name": "renamed", "local_priority": 1}
    radio.reload_config()
    assert radio.query_json("sources")[0]["exchange_count"] >= 32
    radio.wait_for_status(parent="renamed", phase_budget_ns=2_000_000)
    wait_until(lambda: grandmaster.query_json("clients")[0]["rate_hz"] == 64, "the rate changes")
    assert radio.read_state_changes() == ["locked"]


def test_reload_keeps_the_identity_after_a_host_name_change(radio):
    identity = radio.start(["unshare", "--map-root-user", "--uts", SYNCTREED]).get_status()[
        "identity"
    ]
    options = [f"--target={radio.process.pid}", "--user", "--uts", "--preserve-credentials"]
    run_command("nsenter", *options, "hostname", "renamed")
    radio.reload_config()
    assert radio.get_status()["identity"] == identity


@pytest.mark.parametrize(
    "change, expected_error",
    [({"rate_hz": 0}, "rate_hz must be >= 1"), ({"domain": 45}, "domain requires a restart")],
)
def test_failed_reload_changes_nothing(radio, change, expected_error):
    budget_ns = radio.start().get_status()["phase_budget_ns"]
    radio.config.update(change, phase_budget_ns=7)
    radio.write_config()
    assert expected_error in radio.run_ctl("reload", expected_status=2).stderr
    radio.send_signal(signal.SIGHUP)
    wait_until(lambda: len(radio.read_events("reload_failed")) == 2, "both failures are logged")
    assert radio.get_status()["phase_budget_ns"] == budget_ns


@pytest.mark.parametrize("file_name", ["synctreed.toml", "keys"])
def test_reload_rejects_a_fifo(radio, file_name):
    radio.start().config["authentication"] = {"sa_file": "keys", "spp": 0, "active_key_id": 1}
    radio.write_config()
    path = radio.directory / file_name
    path.unlink(missing_ok=True)
    os.mkfifo(path)
    result = radio.run_ctl("reload", expected_status=2)
    assert result.stderr == f"{path}: cannot read the file: not a regular file\n"


def test_config_option_finds_the_daemon_without_its_key_file(radio):
    radio.start().config["authentication"] = {"sa_file": "absent", "spp": 0, "active_key_id": 1}
    radio.write_config()
    assert "radio" in run_command(SYNCTREECTL, "--config", radio.config_path, "status").stdout


def test_reset_clock_is_free_running_until_the_next_lock(grandmaster, radio):
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    grandmaster.stop()
    radio.run_ctl("reset-clock")
    radio.wait_for_status(state="free-running", bound_ns=None)
    grandmaster.start()
    radio.wait_for_status(state="locked")


def test_rolling_restart_with_drain_keeps_every_radio_locked(network, grandmaster):
    grandmaster.start()
    relays = [network.add_daemon(name, "relay", [grandmaster]).start() for name in ("a", "b")]
    radios = [
        network.add_daemon(f"radio-{index}", "radio", relays[:: (-1) ** index]).start()
        for index in range(6)
    ]
    for relay in relays:
        for radio in radios:
            radio.wait_for_usable_sources()
            radio.wait_for_status(state="locked")
        relay.run_ctl("drain")
        assert all(radio.get_status()["parent"] != relay.name for radio in radios)
        relay.stop()
        relay.start().run_ctl("wait-locked")
    assert [radio.read_state_changes() for radio in radios] == [["locked"]] * len(radios)


def test_drain_keeps_serving_a_client_without_an_alternate(grandmaster, radio):
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    result = grandmaster.run_ctl("drain", "--timeout-s", 4, expected_status=1)
    assert "1 active client" in result.stderr
    assert grandmaster.get_status()["draining"]
    grandmaster.run_ctl("undrain")
    assert not grandmaster.get_status()["draining"]
    assert radio.read_state_changes() == ["locked"]


def test_drain_serves_and_names_a_restarted_client_without_an_alternate(grandmaster, radio):
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    grandmaster.run_ctl("drain", "--timeout-s", 1, expected_status=1)
    radio.stop()
    radio.start().run_ctl("wait-locked")
    assert radio.address in grandmaster.run_ctl("drain", "--timeout-s", 2, expected_status=1).stderr


def test_drain_fails_when_another_operator_ends_it(network, grandmaster, radio):
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    command = [SYNCTREECTL, "--socket", grandmaster.socket_path, "drain"]
    drain = network.start_process(*command, stderr=subprocess.PIPE)
    grandmaster.wait_for_status(draining=True)
    grandmaster.run_ctl("undrain")
    assert "the drain was ended" in drain.communicate()[1]
    assert drain.returncode == 1


def test_control_characters_in_a_name_are_escaped(radio):
    radio.config["parent"][0]["name"] = "a\n\x1b[2J"
    assert radio.start().run_ctl("sources").stdout.splitlines()[1].startswith(r'"a\n\x1b[2J"  ')


def test_write_error_fails_the_command(radio):
    command = [SYNCTREECTL, "--socket", radio.start().socket_path, "status"]
    result = run_command("sh", "-c", '"$@" >/dev/full', "sh", *command, expected_status=1)
    assert "No space left" in result.stderr


@pytest.mark.parametrize("text", ["037", "+037"])
def test_number_with_a_leading_zero_is_decimal(grandmaster, text):
    grandmaster.config["reference"] = {"source": "lease"}
    grandmaster.start().run_ctl("reference", "renew", "--utc-offset-s", text, "--duration-s", 60)
    assert grandmaster.wait_for_status(utc_offset_valid=True)["utc_offset_s"] == 37


def test_commands_for_other_roles_are_rejected(radio):
    radio.start()
    assert "no clients to drain" in radio.run_ctl("drain", expected_status=1).stderr
    assert "only a grandmaster" in radio.run_ctl("reference", "renew", expected_status=1).stderr


def test_stalled_and_invalid_control_clients_block_nobody(radio):
    radio.start()
    with contextlib.ExitStack() as stack:

        def send_bytes(request):
            connection = stack.enter_context(socket.socket(socket.AF_UNIX))
            connection.connect(str(radio.socket_path))
            connection.sendall(request)
            return connection

        for request in [b"", b'{"version":', b"x" * 5000, b'{"version":1,"command":"status"}\n']:
            for _ in range(40):
                send_bytes(request)
        for request in [b"\xff\n", b"[]\n", b'{"version":2}\n', b'{"version":1,"command":"x"}\n']:
            assert "error" in json.loads(send_bytes(request).recv(4096))
        assert radio.get_status()["role"] == "radio"


def test_command_that_timed_out_has_no_later_effect(grandmaster):
    grandmaster.start().send_signal(signal.SIGSTOP)
    assert "timed out" in grandmaster.run_ctl("drain", "--timeout-s", 1, expected_status=1).stderr
    grandmaster.send_signal(signal.SIGCONT)
    assert not grandmaster.wait_for_status(state="locked")["draining"]


@pytest.mark.parametrize(
    "arguments, expected_error",
    [
        (["wait-locked", "--timeout-s", "nan"], "is not a number"),
        (["reference", "renew", "--duration-s", "nan"], "is not a number"),
        (["reference", "extend"], "not expected: extend"),
        (["check-config", ""], ": cannot read the file"),
    ],
)
def test_bad_argument_is_named(radio, arguments, expected_error):
    assert expected_error in radio.run_ctl(*arguments, expected_status=2).stderr


@pytest.mark.parametrize(
    "declaration, expected_status, expected_text",
    [
        ({"max_asymmetry_ns": 6000, "min_round_trip_ns": 1e5}, 2, "[0].max_asymmetry_ns (6000)"),
        ({"max_asymmetry_ns": 6000, "floor_window_s": 60}, 0, "[0].max_asymmetry_ns (6000)"),
        ({"max_asymmetry_change_ns": 6000, "floor_window_s": 60}, 0, "is below 10000 ns"),
        ({"min_round_trip_ns": 100_000}, 2, "parent[0].min_round_trip_ns / 2 (50000)"),
        ({"min_round_trip_ns": 1000}, 0, "unless the round trip is below 10000 ns"),
    ],
)
def test_check_config_says_that_the_node_cannot_lock(
    radio, declaration, expected_status, expected_text
):
    del radio.config["phase_budget_ns"]
    radio.config["parent"][0] |= declaration
    radio.start()
    error = radio.run_ctl("check-config", radio.config_path, expected_status=expected_status).stderr
    assert "cannot lock" in error and expected_text in error
    assert ("cannot_lock" in radio.get_status()["alarms"]) == (expected_status != 0)


@pytest.mark.parametrize(
    "role, max_wander_ppb, expected_status",
    [
        ("grandmaster", 500_000, 2),
        ("grandmaster", 100_000, 0),
        ("radio", 500_000, 2),
        ("radio", 100_000, 2),
        ("radio", 50_000, 2),
        ("radio", 20_000, 0),
    ],
)
def test_check_config_counts_the_growth_between_updates(
    request, role, max_wander_ppb, expected_status
):
    daemon = request.getfixturevalue(role)
    daemon.config |= {"phase_budget_ns": 5000, "oscillator": {"max_wander_ppb": max_wander_ppb}}
    daemon.write_config()
    result = daemon.run_ctl("check-config", daemon.config_path, expected_status=expected_status)
    assert "oscillator.max_wander_ppb" in result.stderr


def test_digest_follows_the_values_of_the_running_configuration(network):
    daemon = network.add_daemon("gm", "grandmaster").start()

    def list_changed_digests():
        result = json.loads(run_command(SYNCTREECTL, "config-digest", daemon.config_path).stdout)
        return {key for key, value in daemon.get_status()["config"].items() if result[key] != value}

    daemon.config = dict(reversed(daemon.config.items())) | {"phase_budget_ns": 1e6}
    daemon.write_config()
    assert list_changed_digests() == set()
    daemon.config["server"]["allowed_networks"].append("192.0.2.1")
    daemon.write_config()
    assert list_changed_digests() == {"digest", "clients_digest"}
    daemon.run_ctl("reload")
    daemon.config["network"]["event_dscp"] = 1
    daemon.config["paths"]["management_socket"] = "management.sock"
    daemon.write_config()
    daemon.run_ctl("reload", expected_status=2)
    assert list_changed_digests() == {"digest", "restart_digest", "paths_digest"}


def test_performance_records_have_the_delays_of_the_link(grandmaster, radio):
    grandmaster.start()
    radio.start()

    def find_record():
        (instance,) = radio.query_json("performance")["ieee1588-ptp-tt:ptp"]["instances"][
            "instance"
        ]
        records = instance["performance-monitoring-ds"].get("record-list", [{}])
        return int(records[0].get("stddev-mean-path-delay", 0)) > 0 and records

    current, day = wait_until(find_record, "a record has two samples")
    assert (current["index"], day["index"], current["period-complete"]) == (0, 97, False)
    down_ns, up_ns, mean_ns = (
        int(current[f"average-{name}-delay"]) / 2**16
        for name in (
            "time-transmitter-time-receiver",
            "time-receiver-time-transmitter",
            "mean-path",
        )
    )
    assert 0 < mean_ns < 1e8 and mean_ns == pytest.approx((down_ns + up_ns) / 2)
    assert abs(down_ns - up_ns) < 2 * (mean_ns + radio.config["phase_budget_ns"])
    assert radio.run_ctl("performance").stdout.startswith("INDEX")
