"""Measures how a relay's admission follows an outage of its clients and a shortage of CPU time."""

import os
import subprocess
import time
from contextlib import AbstractContextManager

from processes import Process, pin_command, start_process
from testbed import SHORT_EXCHANGE, Result, Testbed

SAMPLE_INTERVAL_S = 3
OUTAGE_S = 15
# Beside a busy process, this leaves the relay a tenth of its core.
STARVED_NICE_VALUE = 10


def start_load(testbed: Testbed, client_count: int) -> AbstractContextManager[Process]:
    command = testbed.make_load_command(client_count, 300, SHORT_EXCHANGE)
    return start_process(command, stdout=subprocess.DEVNULL)


def sample_service(testbed: Testbed, duration_s: int) -> Result:
    """Return the relay's client count and mean reply rate per client at each sample."""
    status = testbed.read_relay_status()
    client_counts, rates_hz = [], []
    for _ in range(duration_s // SAMPLE_INTERVAL_S):
        previous_count, start_s = status["counters"]["reply_count"], time.monotonic()
        time.sleep(SAMPLE_INTERVAL_S)
        status = testbed.read_relay_status()
        reply_rate_hz = (status["counters"]["reply_count"] - previous_count) / (
            time.monotonic() - start_s
        )
        client_counts.append(status["active_client_count"])
        rates_hz.append(round(reply_rate_hz / max(1, client_counts[-1]), 1))
    return {
        "client_counts": client_counts,
        "rates_hz": rates_hz,
        "granted_capacity_ratio": round(status["granted_capacity_ratio"], 2),
        "alarms": list(status.get("alarms", {})),
    }


def measure_recovery(testbed: Testbed, client_count: int) -> Result:
    results = {}
    with testbed.start_relay() as relay:
        with start_load(testbed, client_count):
            results["before_outage"] = sample_service(testbed, 15)
        time.sleep(OUTAGE_S)
        with start_load(testbed, client_count):
            results["after_outage"] = sample_service(testbed, 30)
    with testbed.start_relay() as relay, start_load(testbed, client_count):
        results["before_starvation"] = sample_service(testbed, 9)
        os.setpriority(os.PRIO_PROCESS, relay.pid, STARVED_NICE_VALUE)
        with start_process(pin_command(testbed.server_cpus, "sha256sum", "/dev/zero")):
            results["starved"] = sample_service(testbed, 30)
        results["after_starvation"] = sample_service(testbed, 45)
    return results
