"""A grandmaster on the system clock."""

import time

import pytest

from harness import SYNCTREED
from mock_kernel import make_adjtimex_prefix

STA_PLL, STA_UNSYNC = 0x1, 0x40
TIME_OK, TIME_ERROR = 0, 5


@pytest.mark.parametrize(
    "status, max_error_us, expected_state",
    [
        (0, 1000, "locked"),
        (STA_UNSYNC, 1000, "locked"),
        (0, 50_000, "free-running"),
        (STA_UNSYNC | STA_PLL, 16, "free-running"),
    ],
    ids=["synchronized", "chronyd_without_rtcsync", "above_max_error_ns", "starting_ntpd"],
)
def test_kernel_source_follows_maxerror(grandmaster, status, max_error_us, expected_state):
    result = TIME_ERROR if status & STA_UNSYNC else TIME_OK
    grandmaster.config["reference"] = {"source": "kernel", "max_error_ns": 2_000_000}
    grandmaster.config["phase_budget_ns"] = 10_000_000
    grandmaster.start([*make_adjtimex_prefix(max_error_us, status, result), SYNCTREED])
    time.sleep(1)  # The daemon polls the kernel eight times a second.
    grandmaster.wait_for_status(state=expected_state)


def test_start_on_the_system_clock_logs_no_holdover(grandmaster):
    del grandmaster.config["phase_budget_ns"]
    for _ in range(3):
        grandmaster.start().run_ctl("wait-locked")
        time.sleep(0.3)  # The first record of the page reaches the budget after 50 ms.
        grandmaster.stop()
    assert grandmaster.read_state_changes() == ["locked"] * 3
