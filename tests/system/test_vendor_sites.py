"""Vendor radios on G.8275.1 ports: ptp4l in the live lab, and the lab's client in `simulate`."""

import os
import sys
from pathlib import Path
from subprocess import PIPE

import pytest

from harness import SYNCTREE_LAB, run_command
from lab_commands import read_report, run_lab, simulate_scenario
from live_scenario import make_event, make_node, reserve_endpoints, write_scenario

VENDOR_RADIOS = {"count": 2, "oscillator": "local", "link": "quiet"}
GRANDMASTER = {"name": "gm", "role": "grandmaster", "oscillator": "reference"}
# Sends class 6 for 2 s on the port to node 2.
FALSE_ANNOUNCER = """
import ctypes, socket, struct, time
time.sleep(2)
announce = bytearray(64)
announce[0], announce[48] = 0xB, 6
libc = ctypes.CDLL(None)
index = libc.if_nametoindex(b"link2")
address = struct.pack("HHi12x", socket.AF_PACKET, socket.htons(0x88F7), index)
with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as port:
    for _ in range(16):
        assert libc.sendto(port.fileno(), bytes(announce), 64, 0, address, len(address)) == 64
        time.sleep(0.125)
"""


@pytest.mark.parametrize("mode", ["run", "simulate"])
def test_vendor_radio_behind_a_site_at_depth_8_stays_within_300_ns(tmp_path, mode):
    run_lab(mode, "vendor-site.toml", tmp_path)
    report = read_report(tmp_path)
    assert (report["radio_count"], report["vendor_radio_count"]) == (1, 2)
    assert report["vendor_max_abs_error_ns"] < 300
    assert report["vendor_usable_ratio"] == 1
    assert len(report["events"]) == 4


@pytest.mark.parametrize("mode", ["run", "simulate"])
def test_vendor_radio_without_a_site_node_follows_the_bursts(tmp_path, mode):
    run_lab(mode, "vendor-no-site.toml", tmp_path)
    report = read_report(tmp_path)
    assert report["vendor_max_traceable_error_ns"] > 100_000
    assert report["vendor_usable_ratio"] < 0.2 < report["vendor_traceable_ratio"]


def test_site_keeps_its_estimate_in_a_one_way_queue(tmp_path):
    nodes = [GRANDMASTER, make_node("site", "radio", ["gm"])]
    event = make_event(60, "set_burst", "gm") | {"burst_down": "standing"}
    keys = dict(node=nodes, vendor_radios=VENDOR_RADIOS, event=[event], commissioned=True)
    burst = {"standing": {"delay_ns": [160_000, 320_000]}}
    scenario = write_scenario(tmp_path, duration_s=180, warmup_s=50, burst=burst, **keys)
    report = simulate_scenario(scenario, tmp_path)
    assert report["transmit_ratio"] < 1, "the bound must pass 1,500 ns"
    assert report["vendor_max_traceable_error_ns"] < 300


def test_class_6_from_a_site_that_never_locked_violates_both_promises(network, tmp_path):
    """A faulty program replaces the site's daemon after its crash."""
    nodes = [GRANDMASTER | {"start_s": 100}, make_node("site", "radio", ["gm"])]
    keys = dict(node=nodes, vendor_radios=VENDOR_RADIOS, event=[make_event(0.5, "crash", "site")])
    scenario = write_scenario(tmp_path, duration_s=10, **keys)
    lab = network.start_process(SYNCTREE_LAB, "run", scenario, "--output", tmp_path, stderr=PIPE)
    run_directory = Path(lab.stderr.readline().split()[-1])
    assert "0 s of" in lab.stderr.readline()
    environment = [f"LD_PRELOAD={run_directory}/.device.so", "SYNCTREE_LAB_NODE=1"]
    environment += [f"SYNCTREE_LAB_STATE={run_directory}/.lab-state"]
    run_command("env", *environment, sys.executable, "-c", FALSE_ANNOUNCER)
    assert lab.wait(timeout=60) == 1
    violations = read_report(tmp_path)["violations"]
    assert {key for key, count in violations.items() if count} == {
        "announced_class",
        "early_service",
    }


def test_frames_cross_hosts(network, tmp_path):
    nodes = [GRANDMASTER | {"vendor_radios": VENDOR_RADIOS | {"count": 12}}]
    scenario = write_scenario(tmp_path, duration_s=25, warmup_s=20, node=nodes)
    hosts = ",".join(f"{address}:{port}" for address, port in reserve_endpoints(2))
    command = [SYNCTREE_LAB, "run", scenario, "--output", tmp_path, "--hosts", hosts]
    processes = [network.start_process(*command, "--host-index", index) for index in (0, 1)]
    assert [process.wait(timeout=120) for process in processes] == [0, 0]
    report = read_report(tmp_path)
    assert report["lab"]["crossing_packets_per_s"] > 100
    assert report["vendor_usable_ratio"] == 1


def test_carrier_with_vendor_radios_counts_them_apart(tmp_path):
    options = ("--set=radio_scale=0.001", "--set=warmup_s=0", "--duration-s=1")
    report = simulate_scenario("carrier-vendor.toml", tmp_path, *options)
    assert report["vendor_radio_count"] == 4 * report["radio_count"] > 0
    assert report["vendor_usable_ratio"] == 0


@pytest.mark.parametrize(
    "keys, message",
    [
        ({"vendor_radios": VENDOR_RADIOS | {"count": 65}}, "vendor_radios.count"),
        ({"vendor_radios": VENDOR_RADIOS | {"link": "absent"}}, "undefined link class"),
        ({"event": [{"at_s": 1, "action": "reconfigure", "nodes": ["vendor-*"]}]}, "vendor radio"),
        ({"timestamping": "kernel"}, "only simulate supports vendor_radios"),
    ],
)
def test_bad_site_is_bad_input(tmp_path, keys, message):
    scenario = write_scenario(tmp_path, **{"vendor_radios": VENDOR_RADIOS} | keys)
    assert message in run_lab("run", scenario, tmp_path, expected_status=2).stderr


def test_missing_ptp4l_is_bad_input(tmp_path):
    scenario = write_scenario(tmp_path, vendor_radios=VENDOR_RADIOS)
    command = ["env", f"PATH={os.devnull}", SYNCTREE_LAB, "run", scenario, "--output", tmp_path]
    assert "ptp4l, which is not on PATH" in run_command(*command, expected_status=2).stderr
