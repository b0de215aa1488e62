"""The metrics and alert rules, with an unmodified Prometheus."""

import json
import re
import sys

import pytest

from harness import SOURCE_DIRECTORY, SYNCTREED, run_command, wait_until
from monitoring import METRICS_PORT, enable_metrics, fetch_http
from prometheus_server import RULES_PATH, start_prometheus


def test_alert_fires_and_resolves_on_a_running_tree(network, grandmaster, radio):
    parent_name = radio.config["parent"][0]["name"] = 'Zürich "A" \\ {x}\n'
    radio.config["parent"][0]["floor_window_s"] = 1
    radio.config["rate_hz"] = 128  # Shortens the survey.
    grandmaster.config["reference"] = {"source": "lease"}
    for daemon in (grandmaster, radio):
        enable_metrics(daemon)
        daemon.start()
    query_series = start_prometheus(network, [grandmaster, radio])

    alerts = wait_until(lambda: query_series('ALERTS{alertstate="firing"}'), "an alert fires")
    assert [alert["alertname"] for alert in alerts] == ["SynctreeReferenceLost"]
    grandmaster.run_ctl("reference", "renew", "--duration-s", 3600, "--utc-offset-s", 37)
    wait_until(lambda: len(query_series("synctree_state == 1")) == 2, "both are locked")
    wait_until(lambda: query_series("ALERTS") == [], "every alert resolves")
    assert query_series("synctree_source_active == 1")[0]["name"] == parent_name

    metric_names = set(re.findall(r"synctree_\w+", RULES_PATH.read_text()))
    # Only a node with a local reference exports these; test_feeder.py checks them.
    metric_names -= {f"synctree_local_reference_{key}" for key in ("active", "usable", "disputed")}
    # Only a node with an Ethernet port exports these; test_ethernet_server.py checks them.
    metric_names -= {"synctree_ethernet_link", "synctree_ethernet_missing_timestamps_total"}
    for metric_name in metric_names:
        assert query_series(metric_name), f"the rules use {metric_name}, which is not exported"
    text = fetch_http(radio.address, METRICS_PORT, "/metrics")
    run_command("promtool", "check", "metrics", input=text)


def test_each_rule_fires_on_its_condition_alone(tmp_path):
    healthy = {
        "synctree_up": "1+0x70",
        "synctree_state": "1+0x70",
        "synctree_bound_seconds": "1+0x70",
        "synctree_phase_budget_seconds": "2+0x70",
        "synctree_disputed": "0+0x70",
        "synctree_utc_offset_valid": "1+0x70",
        "synctree_steps_removed": "0+0x70",
        'synctree_source_info{condition="usable"}': "1+0x70",
        "synctree_parent_changes_total": "0+0x68 1",
        "synctree_active_clients": "50+0x70",
        "synctree_standby_clients": "40+0x70",
        "synctree_max_clients": "100+0x70",
        "synctree_authentication_failures_total": "7+0x70",
        'synctree_authentication_info{authentication="permissive"}': "_x30 1+0x40",
        "synctree_requested_transmit_timestamps_total": "0+100x70",
        "synctree_matched_transmit_timestamps_total": "0+99x70",
        'synctree_alarm{alarm="duplicate_identity"}': "0+0x70",
        "synctree_ethernet_link": "1+0x70",
        "synctree_ethernet_missing_timestamps_total": "0+10x70",
        "synctree_dropped_log_lines_total": "3+0x70",
        "synctree_source_floor_lowered": "0+0x70",
        "synctree_source_survey_progress_ratio": "1+0x70",
        'synctree_assurance_info{assurance="surveyed"}': "1+0x70",
    }
    faults = {
        "Down": {"synctree_up": "0+0x70"},
        "NotLocked": {"synctree_state": "2+0x70"},
        "BoundOverBudget": {"synctree_bound_seconds": "3+0x70"},
        "ReferenceLost": {'synctree_info{role="grandmaster",reason="reference_lost"}': "1+0x70"},
        "Disputed": {"synctree_disputed": "1+0x70"},
        "UtcOffsetUnknown": {"synctree_utc_offset_valid": "0+0x70"},
        "SourceUnusable": {'synctree_source_info{name="b",condition="denied"}': "1+0x70"},
        "ParentFlapping": {"synctree_parent_changes_total": "0+1x70"},
        "NearlyFull": {"synctree_standby_clients": "41+0x70"},
        "AuthenticationFailing": {"synctree_authentication_failures_total": "0+1x70"},
        "AuthenticationPermissive": {
            'synctree_authentication_info{authentication="permissive"}': "1+0x70"
        },
        "TimestampsLost": {"synctree_matched_transmit_timestamps_total": "0+90x70"},
        "EthernetPortFailing": {"synctree_ethernet_link": "0+0x70"},
        "Alarm": {'synctree_alarm{alarm="duplicate_identity"}': "1+0x70"},
        "ClientsPreempted": {'synctree_alarm{alarm="clients_preempted"}': "0+0x69 1"},
        "LogLinesDropped": {"synctree_dropped_log_lines_total": "0+1x70"},
        "FloorLowered": {"synctree_source_floor_lowered": "1+0x70"},
        "SurveyIncomplete": {"synctree_source_survey_progress_ratio": "0.5+0x70"},
        "AssuranceUnknown": {'synctree_assurance_info{assurance="unknown"}': "1+0x70"},
    }
    assert set(faults) == set(re.findall(r"alert: Synctree(\w+)", RULES_PATH.read_text()))

    def make_case(series, alert_names):
        samples = [
            {"labels": f'{{alertname="Synctree{name}"}}', "value": 1} for name in alert_names
        ]
        query = 'count by (alertname) (ALERTS{alertstate="firing"})'
        return {
            "interval": "1m",
            "input_series": [{"series": name, "values": values} for name, values in series.items()],
            "promql_expr_test": [{"expr": query, "eval_time": "70m", "exp_samples": samples}],
        }

    cases = [make_case(healthy | fault, [name]) for name, fault in faults.items()]
    cases.append(make_case(healthy | {"synctree_granted_capacity_ratio": "1+0x70"}, ["NearlyFull"]))
    cases.append(make_case(healthy | {"synctree_local_reference_disputed": "1+0x70"}, ["Disputed"]))
    unstamped = {"synctree_ethernet_missing_timestamps_total": "0+960x70"}
    cases.append(make_case(healthy | unstamped, ["EthernetPortFailing"]))
    inactive = healthy | {"synctree_local_reference_active": "0+0x70"}
    cases.append(make_case(inactive, ["ReferenceLost"]))
    for values, names in ("0+0x70", ["ReferenceLost"]), ("1+0x70", []):
        cases.append(make_case(inactive | {"synctree_local_reference_usable": values}, names))
    radio = healthy | {"synctree_steps_removed": "2+0x70"}
    cases.append(make_case(radio | faults["UtcOffsetUnknown"], ["UtcOffsetUnknown"]))
    suite = {"rule_files": [str(RULES_PATH)], "tests": [make_case(healthy, []), *cases]}
    (tmp_path / "suite.yml").write_text(json.dumps(suite))
    run_command("promtool", "test", "rules", tmp_path / "suite.yml")


@pytest.mark.parametrize("address, target", [("::1", "::1"), ("::", "::1"), ("::", "127.0.0.1")])
def test_metrics_are_served_on_an_ipv6_address(network, grandmaster, address, target):
    prefix = network.create_loopback_namespace()
    grandmaster.config["metrics"] = {"address": address, "port": METRICS_PORT}
    grandmaster.start([*prefix, SYNCTREED]).wait_for_status(state="locked")
    script = f"from monitoring import *; print(fetch_http('{target}', METRICS_PORT, '/metrics'))"
    result = run_command(
        *prefix, sys.executable, "-c", script, cwd=SOURCE_DIRECTORY / "tests/system"
    )
    assert "synctree_up 1" in result.stdout


def test_metrics_port_in_use_is_named(grandmaster, radio):
    enable_metrics(grandmaster)
    grandmaster.start().wait_for_status(state="locked")
    radio.config["metrics"] = grandmaster.config["metrics"]
    assert f":{METRICS_PORT}: Address already in use" in radio.expect_start_failure()
