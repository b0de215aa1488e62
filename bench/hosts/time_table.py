#!/usr/bin/python3
"""Prints where the time of a live run went, by phase and by host, from its report.json."""

import argparse
import json
import math
from pathlib import Path
from typing import Any

Host = dict[str, Any]

CPU_KEYS = ("user_s", "system_s", "interrupt_s", "io_wait_s", "steal_s", "idle_s")


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


def print_header(*titles: str) -> None:
    print_row(*titles)
    print("|" + "---|" * len(titles))


def format_completion(times_s: dict[int, float]) -> list[str]:
    """Returns the times at which half, 90% and all of the hosts were done, and the last host."""
    hosts = sorted(times_s, key=times_s.__getitem__)
    ranks = [math.ceil(share * len(hosts)) - 1 for share in (0.5, 0.9, 1)]
    return [*(f"{times_s[hosts[rank]]:.2f}" for rank in ranks), str(hosts[-1])]


def print_phases(report: dict[str, Any]) -> None:
    hosts: list[Host] = report["hosts"]
    cpu_titles = ("User", "Kernel", "Interrupts", "Disk", "Stolen", "Idle")
    print_header("Phase", "Half done, s", "90%", "All", "Last host", *cpu_titles)
    for name in (phase["name"] for phase in hosts[0]["phases"]):
        phases = {
            index: phase
            for index, host in enumerate(hosts)
            for phase in host["phases"]
            if phase["name"] == name
        }
        sums_s = [sum(phase[key] for phase in phases.values()) for key in CPU_KEYS]
        shares = (f"{time_s / max(sum(sums_s), 0.01):.1%}" for time_s in sums_s)
        end_times_s = {index: phase["end_s"] for index, phase in phases.items()}
        print_row(name, *format_completion(end_times_s), *shares)
    no_shares = [""] * len(CPU_KEYS)
    lock_times_s = (host["all_locked_s"] for host in hosts)
    first_locks_s = dict(enumerate(math.inf if time is None else time for time in lock_times_s))
    print_row("Every radio locked", *format_completion(first_locks_s), *no_shares)
    for index, event in enumerate(report["events"]):
        outages_s = dict(enumerate(host["max_outage_s"][index] for host in hosts))
        title = f"Outage after {event['action']} at {event['at_s']} s"
        print_row(title, *format_completion(outages_s), *no_shares)


def print_hosts(hosts: list[Host]) -> None:
    columns = {
        "Server cores": ("server_cores", 1),
        "Radio cores": ("radio_cores", 1),
        "Runner cores": ("runner_cores", 1),
        "Of those, gateway": ("gateway_cores", 1),
        "Waiting processes": ("waiting_process_count", 1),
        "1,000 packets/s": ("packets_per_s", 1e-3),
        "Of those, to other hosts": ("crossing_packets_per_s", 1e-3),
        "Latency p50, ms": ("crossing_latency_p50_s", 1e3),
        "p99": ("crossing_latency_p99_s", 1e3),
        "Worst": ("max_crossing_latency_s", 1e3),
        "Skew, ms": ("max_clock_skew_s", 1e3),
    }
    print_header("Host", "Servers", "Radios", *columns)
    for index, host in enumerate(hosts):
        values = (f"{host['lab'].get(key, 0) * scale:.2f}" for key, scale in columns.values())
        print_row(index, host["server_count"], host["radio_count"], *values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    report = json.loads(parser.parse_args().report.read_text())
    if "hosts" not in report:
        parser.error("the report is not of a live run that reached its end")
    print_phases(report)
    print()
    print_hosts(report["hosts"])


if __name__ == "__main__":
    main()
