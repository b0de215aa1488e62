"""Running daemons lock through transparent clocks, asymmetric links and one-step parents.

Without the correction under test, the bound would exceed the budget or exclude true time.
"""

import pytest

from page_reader import read_checked_page
from path_device import DEVICE_PHASE_BUDGET_NS, OneStepConverter, PathDevice, TwoStepConverter
from ptp_messages import DELAY_REQ, DELAY_RESP, FOLLOW_UP, SYNC

DOWN_DELAY_NS, UP_DELAY_NS = 40_000_000, 20_000_000


def check_lock(grandmaster, radio, **parent_keys):
    radio.config["parent"][0] |= parent_keys
    grandmaster.start()
    radio.start().run_ctl("wait-locked")
    assert read_checked_page(radio).bound_ns <= DEVICE_PHASE_BUDGET_NS


@pytest.mark.parametrize("short_exchange", [False, True])
def test_one_step_transparent_clock(grandmaster, radio, short_exchange):
    delays_ns = {SYNC: DOWN_DELAY_NS, DELAY_REQ: UP_DELAY_NS}
    with PathDevice(grandmaster, radio, delays_ns, corrections_ns=delays_ns):
        check_lock(grandmaster, radio, short_exchange=short_exchange)


def test_two_step_transparent_clock(grandmaster, radio):
    delays_ns = {SYNC: DOWN_DELAY_NS, DELAY_REQ: UP_DELAY_NS}
    corrections_ns = {FOLLOW_UP: DOWN_DELAY_NS, DELAY_RESP: UP_DELAY_NS}
    with TwoStepConverter(grandmaster, radio, delays_ns, corrections_ns):
        check_lock(grandmaster, radio)


def test_one_step_third_party_parent(grandmaster, radio):
    with OneStepConverter(grandmaster, radio):
        check_lock(grandmaster, radio)
        assert radio.query_json("sources")[0]["third_party"]


@pytest.mark.parametrize("short_exchange", [False, True])
def test_known_asymmetry_is_corrected(grandmaster, radio, short_exchange):
    limits = {"max_asymmetry_ns": 1_000_000, "min_round_trip_ns": DOWN_DELAY_NS}
    limits["delay_asymmetry_ns"] = DOWN_DELAY_NS // 2
    with PathDevice(grandmaster, radio, {SYNC: DOWN_DELAY_NS}):
        check_lock(grandmaster, radio, short_exchange=short_exchange, **limits)
