"""synctree-fleet status and commission, on a real Prometheus that holds prepared series."""

import json
import subprocess
import time

import pytest

from fleet_commands import SAMPLE_INVENTORY, SYNCTREE_FLEET, read_config, read_plan, run_plan
from harness import allocate_address, run_command, wait_until
from monitoring import fetch_http

PROMETHEUS_PORT = 19090
SURVEYED_SOURCE = {
    "floor_window_seconds": 60,
    "round_trip_to_declare_seconds": 500_000e-9,
    "round_trip_floor_seconds": 500_100e-9,
    "floor_lowered": 0,
    "bound_seconds": 700e-9,
}
COMMISSIONED_SOURCE = {"floor_lowered": 0, "bound_seconds": 700e-9}
HILL_RADIOS = ["hill-radio-1", "hill-radio-2", "hill-radio-3"]


class RecordedFleet:
    """The sample fleet. It is healthy and surveyed until a test edits the members."""

    def __init__(self, network):
        self.network, self.directory = network, network.directory
        run_plan(self.directory, SAMPLE_INVENTORY.read_text(), expected_status=1)
        names = [name for wave in read_plan(self.directory)["rollout"] for name in wave]
        self.configs = {name: read_config(self.directory, name) for name in names}
        self.sources = {
            (name, parent["name"]): SURVEYED_SOURCE
            for name, config in self.configs.items()
            for parent in config.get("parent", [])
        }
        self.down_nodes, self.returned_nodes, self.reasons, self.conditions = [], [], {}, {}

    def reject_parent(self, name, condition):
        self.conditions |= {link: condition for link in self.sources if link[1] == name}

    def iterate_series(self, name):
        """Yields the name, further labels and value of each series of one node."""
        yield "up", "", int(name not in self.down_nodes)
        if name in self.down_nodes:
            return
        parents, reason = self.configs[name].get("parent", []), self.reasons.get(name, "")
        active = parents[0]["name"] if parents else ""
        yield "synctree_info", f',parent="{active}",reason="{reason}"', 1
        yield "synctree_local_reference_active", "", int(name in ("hill", "town-a"))
        yield "synctree_state", "", 2 if reason else 1
        yield "synctree_bound_seconds", "", 900e-9 if name == "town-radio-7" else 500e-9
        for parent in parents:
            link, label = (name, parent["name"]), f',name="{parent["name"]}"'
            condition = self.conditions.get(link, "usable")
            labels = f'{label},address="{parent["address"]}:319",condition="{condition}"'
            yield "synctree_source_info", labels, 1
            for suffix, value in self.sources[link].items():
                yield f"synctree_source_{suffix}", label, value

    def start_prometheus(self):
        """Loads the series into a new Prometheus, which scrapes nothing."""
        time_s, address, lines = int(time.time()) - 5, allocate_address(), []
        for name, config in self.configs.items():
            target = f'job="synctree",node="{name}",planned_role="{config["role"]}"'
            if name in self.returned_nodes:
                lines.append(f"up{{{target}}} 0 {time_s - 10}\n")
            for metric, labels, value in self.iterate_series(name):
                lines.append(f"{metric}{{{target}{labels}}} {value} {time_s}\n")
        (self.directory / "series").write_text("".join(lines) + "# EOF\n")
        command = ["promtool", "tsdb", "create-blocks-from", "openmetrics", "series", address]
        run_command(*command, cwd=self.directory)
        endpoint = f"{address}:{PROMETHEUS_PORT}"
        options = [f"--storage.tsdb.path={address}", f"--web.listen-address={endpoint}"]
        self.prometheus = self.network.start_process(
            "prometheus", "--config.file=/dev/null", *options, cwd=self.directory
        )

        def is_ready():
            try:
                return fetch_http(address, PROMETHEUS_PORT, "/-/ready")
            except ConnectionError:
                return False

        wait_until(is_ready, "Prometheus is ready")
        self.url = f"http://{endpoint}"

    def run_fleet(self, command, *options, expected_status=1):
        arguments = [SYNCTREE_FLEET, command, "plan", "--prometheus", self.url, *options]
        result = run_command(*arguments, cwd=self.directory, expected_status=expected_status)
        assert "Traceback" not in result.stderr
        return result.stdout + result.stderr

    def fetch_incidents(self):
        self.start_prometheus()
        incidents = json.loads(self.run_fleet("status", "--json"))["incidents"]
        return [(item["node"], item["cause"], item["unlocked_radios"]) for item in incidents]

    def read_limits(self, name):
        parents = read_config(self.directory, name)["parent"]
        return [(item.get("min_round_trip_ns"), item.get("floor_window_s")) for item in parents]


@pytest.fixture
def fleet(network):
    return RecordedFleet(network)


def test_status_ranks_radios_and_never_calls_missing_data_healthy(fleet):
    fleet.start_prometheus()
    lines = fleet.run_fleet("status", expected_status=0).splitlines()
    assert lines[8].split() == ["town-radio-7", "locked", "4100", "900", "town-b"]
    assert "Radios: 12 unmonitored" in fleet.run_fleet("status", "--age-s", 600)
    fleet.url += "/wrong-prefix"
    assert "cannot query Prometheus" in fleet.run_fleet("status", expected_status=2)


def test_page_answers_for_a_cached_moment_without_prometheus(fleet):
    fleet.down_nodes, fleet.reasons = ["hill"], dict.fromkeys(HILL_RADIOS, "no_response")
    fleet.reject_parent("hill", "no_response")
    fleet.start_prometheus()
    address = allocate_address()
    options = [fleet.directory / "plan", "--prometheus", fleet.url, "--listen", f"{address}:19320"]
    server = fleet.network.start_process(SYNCTREE_FLEET, "serve", *options, stdout=subprocess.PIPE)
    assert server.stdout.readline().startswith("Page: ")

    def fetch_status(query=""):
        return json.loads(fetch_http(address, 19320, f"/api/status?node=hill-radio-1&{query}"))

    expected = fetch_status()
    assert expected["state_counts"]["radio"] == {"holdover": 3, "locked": 9}
    fleet.prometheus.terminate()
    fleet.prometheus.wait()
    time_s = int(expected["time_s"]) + 1
    wait_until(lambda: time.time() > time_s, "time_s is in the past")
    actual = fetch_status(f"time={time_s}")
    for key in ("incidents", "radios", "branch"):
        assert actual[key] == expected[key]
    with pytest.raises(ConnectionError, match="status 503"):
        fetch_status(f"time={time_s - 60}")


def test_lost_references_are_the_causes_of_a_whole_tree_in_holdover(fleet):
    for name in fleet.configs:
        fleet.reasons[name] = "reference_lost" if name.startswith("gm") else "stale_chain"
        fleet.reject_parent(name, fleet.reasons[name])
    radios = sorted(name for name in fleet.configs if "radio" in name)
    expected = [(name, "reference_lost", radios) for name in ("gm-a", "gm-b")]
    assert fleet.fetch_incidents() == expected


def test_partitioned_relay_is_the_cause_although_it_reports_lock(fleet):
    fleet.reject_parent("hill", "no_response")
    fleet.reasons = dict.fromkeys(HILL_RADIOS, "no_response")
    assert fleet.fetch_incidents() == [("hill", "unusable", HILL_RADIOS)]


def test_stale_chains_point_to_a_relay_that_has_not_been_scraped_since(fleet):
    names = ["town-radio-1", "town-radio-2"]
    for name in names:
        fleet.reasons[name] = fleet.conditions[name, "town-a"] = "stale_chain"
    assert fleet.fetch_incidents() == [("town-a", "unusable", names)]


def test_returned_relay_stays_the_cause_until_its_radios_lock(fleet):
    fleet.returned_nodes = ["hill"]
    fleet.reasons = dict.fromkeys(HILL_RADIOS, "checking_frequency")
    assert fleet.fetch_incidents() == [("hill", "recovering", HILL_RADIOS)]


def test_site_outage_does_not_hide_independent_faults(fleet):
    fleet.down_nodes = ["hill", *HILL_RADIOS]
    fleet.reasons["hill-radio-4"] = fleet.conditions["hill-radio-4", "town-b"] = "disputed"
    fleet.conditions["town-radio-1", "town-b"] = "denied"
    assert fleet.fetch_incidents() == [
        ("hill", "down", HILL_RADIOS),
        ("hill-radio-4", "disputed", ["hill-radio-4"]),
        ("town-radio-1", "source_unusable", []),
    ]


def test_commission_allows_for_cooling_once_and_resumes_a_failed_rollout(fleet):
    fleet.sources["town-a", "core-b"] = {"floor_window_seconds": 60}
    fleet.start_prometheus()
    log_command = "echo $SYNCTREE_NODE >> applied"
    output = fleet.run_fleet(
        "commission", "--apply", f"[ $SYNCTREE_NODE = core-a ] && {log_command}"
    )
    assert "town-a to core-b: no complete survey" in output
    assert "--apply exited with status 1 for core-b" in output
    fleet.run_fleet("commission", "--apply", log_command)
    applied = (fleet.directory / "applied").read_text().split()
    assert sorted(applied) == sorted(fleet.configs.keys() - {"gm-a", "gm-b"})

    run_plan(fleet.directory, SAMPLE_INVENTORY.read_text().replace("2.22,", "2.99,"), "", 1)
    assert fleet.read_limits("hill") == [(499_920, 60)] * 2
    assert fleet.read_limits("town-a") == [(499_920, None), (None, 60)]
    assert fleet.read_limits("town-b") == [(None, 60)] * 2


def test_commission_declares_narrower_calibrations_of_fixed_routes_on_gnss(fleet):
    calibrated = SURVEYED_SOURCE | {
        "assumed_round_trip_seconds": 500_000e-9,
        "asymmetry_to_declare_seconds": -7e-9,
        "max_asymmetry_to_declare_seconds": 20e-9,
    }
    fleet.sources = dict.fromkeys(fleet.sources, calibrated)
    fleet.sources["town-a", "core-b"] = calibrated | {"max_asymmetry_to_declare_seconds": 900e-9}
    fleet.start_prometheus()
    assert "\n1 new calibration." in fleet.run_fleet("commission", expected_status=0)
    parent = read_config(fleet.directory, "town-a")["parent"][0]
    assert (parent["delay_asymmetry_ns"], parent["max_asymmetry_ns"]) == (-7, 21)


def test_commission_lists_changed_routes(fleet):
    fleet.start_prometheus()
    fleet.run_fleet("commission", expected_status=0)
    fleet.sources |= {link: COMMISSIONED_SOURCE for link in fleet.sources if link[0] != "hill"}
    refuted = {"floor_lowered": 1, "round_trip_to_declare_seconds": 400_000e-9}
    fleet.sources |= {
        ("hill", "core-a"): SURVEYED_SOURCE | {"round_trip_to_declare_seconds": 600_000e-9},
        ("hill", "core-b"): SURVEYED_SOURCE | refuted,
        ("town-a", "core-a"): COMMISSIONED_SOURCE | {"bound_seconds": 10_000e-9},
        ("town-a", "core-b"): COMMISSIONED_SOURCE | refuted,
    }
    fleet.start_prometheus()
    output = fleet.run_fleet("commission")
    assert output.count("Changed route") == 4
    for name in ("hill", "town-a"):
        assert f"{name} to core-a: longer" in output and f"{name} to core-b: shorter" in output
    assert fleet.read_limits("hill") == [(499_920, 60), (399_936, 60)]
    assert fleet.read_limits("town-a") == [(499_920, None), (None, 60)]
    fleet.run_fleet("commission", "--accept-longer-routes")
    assert fleet.read_limits("hill")[0] == (599_904, 60)
    assert fleet.read_limits("town-a") == [(None, 60)] * 2
