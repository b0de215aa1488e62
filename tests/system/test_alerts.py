"""Each alert fires for a running daemon in the condition that it names.

The rules' `for` durations are removed; test_prometheus.py covers those on synthetic series.
"""

import re
import subprocess

import pytest

from harness import UTC_OFFSET_S, wait_until
from keys import configure_keys
from monitoring import METRICS_PORT, enable_metrics
from prometheus_server import RULES_PATH, start_prometheus


@pytest.fixture
def monitor_daemon(network):
    """Returns a function that starts one daemon and Prometheus, and returns `wait_for_alerts`."""

    def start_monitoring(daemon, **options):
        rules_path = network.directory / "rules.yml"
        rules_path.write_text(re.sub(r" +for: .*\n", "", RULES_PATH.read_text()))
        enable_metrics(daemon)
        query_series = start_prometheus(network, [daemon.start(**options)], rules_path)
        wait_until(lambda: query_series("synctree_up == 1"), "the daemon is scraped")

        def wait_for_alerts(*names, is_firing=True):
            for name in names:
                labels = f'alertname="Synctree{name}",instance="{daemon.address}:{METRICS_PORT}"'
                wait_until(
                    lambda: bool(query_series(f"ALERTS{{{labels}}}")) == is_firing,
                    f"{name} has is_firing={is_firing}",
                )

        return wait_for_alerts

    return start_monitoring


def renew_reference(grandmaster, *options):
    grandmaster.run_ctl("reference", "renew", "--duration-s", 600, *options)


@pytest.mark.parametrize("reference_keys", [{}, {"holdover_budget_ns": 100_000}])
def test_grandmaster_loses_its_reference(monitor_daemon, grandmaster, reference_keys):
    grandmaster.config["reference"] = {"source": "lease"} | reference_keys
    grandmaster.config["phase_budget_ns"] = 5000
    wait_for_alerts = monitor_daemon(grandmaster)
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    wait_for_alerts("ReferenceLost", "NotLocked", is_firing=False)
    grandmaster.run_ctl("wait-locked")
    grandmaster.run_ctl("reference", "revoke")
    wait_for_alerts("BoundOverBudget", "ReferenceLost", "NotLocked")
    grandmaster.stop()
    wait_for_alerts("Down")


def test_grandmaster_in_a_healthy_holdover(monitor_daemon, grandmaster):
    grandmaster.config["reference"] = {"source": "lease", "healthy_holdover_ns": 500_000}
    grandmaster.config["oscillator"] = {"max_offset_ppb": 1, "max_wander_ppb": 1}
    wait_for_alerts = monitor_daemon(grandmaster)
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    wait_for_alerts("ReferenceLost", "NotLocked", is_firing=False)
    grandmaster.run_ctl("reference", "revoke")
    wait_for_alerts("ReferenceLost")
    assert grandmaster.get_status()["state"] == "locked"


def test_grandmaster_has_no_utc_offset(monitor_daemon, grandmaster):
    grandmaster.config["reference"] = {"source": "lease"}
    wait_for_alerts = monitor_daemon(grandmaster)
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    renew_reference(grandmaster)
    wait_for_alerts("UtcOffsetUnknown")


def test_locked_radio_lacks_its_reference_standby_and_survey(
    monitor_daemon, network, grandmaster, radio
):
    radio.config["reference"] = {"source": "pulses", "max_error_ns": 1000}
    radio.config["parent"][0]["floor_window_s"] = 3600
    radio.config["parent"].append(network.add_daemon("dead", "grandmaster").make_parent_table())
    grandmaster.start()
    wait_for_alerts = monitor_daemon(radio)
    radio.wait_for_status(state="locked")
    wait_for_alerts("NotLocked", is_firing=False)
    wait_for_alerts("ReferenceLost", "SourceUnusable", "SurveyIncomplete")


def test_locked_radio_has_a_falseticker(monitor_daemon, network, grandmaster, radio):
    stepping = network.add_daemon("stepping", "grandmaster")
    stepping.config["reference"] = {"source": "lease"}
    renew_reference(stepping.start(), "--utc-offset-s", UTC_OFFSET_S)
    radio.config["parent"].append(stepping.make_parent_table())
    grandmaster.start()
    wait_for_alerts = monitor_daemon(radio)
    radio.wait_for_usable_sources()
    radio.wait_for_exchanges(80)
    renew_reference(stepping, "--utc-offset-s", UTC_OFFSET_S + 1)
    wait_until(lambda: radio.query_json("sources")[1]["falseticker_reason"], "a falseticker")
    radio.wait_for_status(state="locked", disputed=False)
    radio.wait_for_exchanges(64)
    wait_for_alerts("Disputed")


def test_radio_has_a_false_floor_and_cannot_lock(monitor_daemon, grandmaster, radio):
    radio.config["parent"][0] |= {"max_asymmetry_ns": 2e6, "min_round_trip_ns": 10**8}
    grandmaster.start()
    monitor_daemon(radio)("FloorLowered", "Alarm")


def test_radio_changes_its_parent_repeatedly(monitor_daemon, network, grandmaster):
    parents = [grandmaster.start(), network.add_daemon("other", "grandmaster").start()]
    radio = network.add_daemon("radio", "radio", parents)
    wait_for_alerts = monitor_daemon(radio)
    radio.wait_for_status(state="locked")
    for index in range(7):
        parents[index % 2].run_ctl("undrain")
        parents[1 - index % 2].run_ctl("drain")
        radio.wait_for_status(parent=parents[index % 2].name)
    wait_for_alerts("ParentFlapping")


def test_full_server_preempts_a_standby(monitor_daemon, network, grandmaster, radio):
    other = network.add_daemon("other", "grandmaster").start()
    standby = network.add_daemon("standby", "radio", [other, grandmaster])
    standby.start().wait_for_status(state="locked")
    grandmaster.config["server"]["max_clients"] = 1
    wait_for_alerts = monitor_daemon(grandmaster)
    wait_for_alerts("NearlyFull")
    radio.start()
    wait_for_alerts("ClientsPreempted")


def test_permissive_server_gets_an_unknown_key(monitor_daemon, grandmaster, radio):
    wait_for_alerts = monitor_daemon(configure_keys(grandmaster, [1], 1, enforce=False))
    configure_keys(radio, [2], 2).start()
    wait_for_alerts("AuthenticationPermissive", "AuthenticationFailing")


def test_log_is_not_read(monitor_daemon, grandmaster):
    wait_for_alerts = monitor_daemon(grandmaster, stderr=subprocess.PIPE, pipesize=4096)
    with grandmaster.process.stderr:
        for _ in range(400):
            grandmaster.run_ctl("reload")
        wait_for_alerts("LogLinesDropped")
