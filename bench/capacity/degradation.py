"""Offers a default relay more radios than fit at their rate, with real daemons among them."""

import ctypes
import json
import subprocess
import time
from contextlib import ExitStack, closing
from pathlib import Path

from processes import measure_cpu_use, pin_command, start_process
from testbed import (
    BUILD_DIRECTORY,
    CLIENT_RATE_HZ,
    SHORT_EXCHANGE,
    WARMUP_S,
    Result,
    Testbed,
    format_parent,
    read_status,
    start_daemon,
)

RADIO_COUNT = 4
# The radios start after the warm-up, and must lock within this time.
LOAD_DURATION_S = 40
RESTORE_TIMEOUT_S = 30
SAMPLE_INTERVAL_S = 0.01
UTC_OFFSET_NS = 37 * 10**9
# Positions in synctree_reading, as 64-bit words.
READING_WORD_COUNT = 8
TIME_INDEX, BOUND_INDEX = 0, 1


class BoundChecker:
    """Compares a radio's clock page with the system clock, which is the grandmaster's reference."""

    def __init__(self, config: Path) -> None:
        self.library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib/libsynctree.so"))
        self.handle = ctypes.c_void_p()
        page_path = config.with_suffix(".page")
        if self.library.synctree_open(bytes(page_path), ctypes.byref(self.handle)) != 0:
            raise RuntimeError(f"cannot open {page_path}")
        self.bounds_ns: list[int] = []
        self.violation_count = 0

    def check_bound(self) -> None:
        reading = (ctypes.c_int64 * READING_WORD_COUNT)()
        earliest_ns = time.time_ns()
        result = self.library.synctree_read(self.handle, reading)
        latest_ns = time.time_ns()
        if result != 0:
            return
        utc_ns, bound_ns = reading[TIME_INDEX] - UTC_OFFSET_NS, reading[BOUND_INDEX]
        self.bounds_ns.append(bound_ns)
        self.violation_count += not earliest_ns - bound_ns <= utc_ns <= latest_ns + bound_ns

    def close(self) -> None:
        self.library.synctree_close(self.handle)


def read_rates_hz(configs: list[Path]) -> list[float]:
    return [round(read_status(config)["sources"][0]["rate_hz"], 2) for config in configs]


def measure_restore_time_s(configs: list[Path]) -> float | None:
    start_s = time.monotonic()
    while min(read_rates_hz(configs)) < CLIENT_RATE_HZ:
        if time.monotonic() > start_s + RESTORE_TIMEOUT_S:
            return None
        time.sleep(0.1)
    return round(time.monotonic() - start_s, 1)


def measure_degradation(testbed: Testbed, client_count: int) -> Result:
    configs = [
        testbed.write_config("radio", format_parent("relay"), index) for index in range(RADIO_COUNT)
    ]
    command = testbed.make_load_command(client_count, LOAD_DURATION_S, SHORT_EXCHANGE)
    with ExitStack() as stack:
        relay = stack.enter_context(testbed.start_relay())
        generator = stack.enter_context(start_process(command, stdout=subprocess.PIPE))
        time.sleep(WARMUP_S)
        start_s = time.monotonic()
        for config in configs:
            stack.enter_context(start_daemon(pin_command(testbed.generator_cpus), config))
        result: Result = {"radio_lock_s": round((time.monotonic() - start_s) / RADIO_COUNT, 1)}
        result["server_cores"] = measure_cpu_use(relay, 1, *testbed.receive_thread_ids)
        result["radio_rates_hz"] = read_rates_hz(configs)
        checkers = [stack.enter_context(closing(BoundChecker(config))) for config in configs]
        while generator.poll() is None:
            for checker in checkers:
                checker.check_bound()
            time.sleep(SAMPLE_INTERVAL_S)
        result["restore_s"] = measure_restore_time_s(configs)
        load = json.loads(generator.communicate()[0])
        result = {
            **load,
            "min_client_rate_hz": CLIENT_RATE_HZ * load["min_client_ratio"],
            "mean_client_rate_hz": CLIENT_RATE_HZ * load["exchange_ratio"],
            **result,
            "radio_read_count": sum(len(checker.bounds_ns) for checker in checkers),
            "radio_max_bound_ns": max(max(checker.bounds_ns, default=0) for checker in checkers),
            "radio_violation_count": sum(checker.violation_count for checker in checkers),
            "radio_lost_lock": any(testbed.has_lost_lock(config.stem) for config in configs),
            "lost_lock": testbed.has_lost_lock("relay"),
        }
    return result
