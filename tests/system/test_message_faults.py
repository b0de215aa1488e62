"""Message and timescale faults reported from other PTP deployments, on running daemons.

tests/field_reports has the reports' addresses, and more cases of each in virtual time.
"""

import calendar
import time

import pytest

from harness import BUILD_DIRECTORY, UTC_OFFSET_S, run_command, wait_until
from monitoring import request_announce
from page_reader import READING_PROVEN_FLAG, READING_UTC_OFFSET_VALID_FLAG, read_checked_page
from path_device import PathDevice, hide_extension
from ptp_messages import (
    ANNOUNCE,
    LEAP61_FLAG,
    PTP_TIMESCALE_FLAG,
    TIME_FLAGS_OFFSET,
    UTC_OFFSET_VALID_FLAG,
    VERSION_OFFSET,
    encode_tlv,
    get_message_type,
    shift_timestamp,
    update_message_length,
)

MAX_BURST_PACKET_COUNT = 100  # Fits the default receive buffer.


def make_third_party_filter(time_flags, shift_s):
    """Returns a message filter for a third-party parent whose time is TAI + `shift_s`."""

    def edit_message(message):
        if get_message_type(message) == ANNOUNCE:
            message[TIME_FLAGS_OFFSET] = time_flags
        shift_timestamp(message, shift_s)
        return hide_extension(message)

    return edit_message


@pytest.fixture
def relay(network, grandmaster):
    return network.add_daemon("relay", "relay", [grandmaster.start()])


@pytest.mark.parametrize("server_version", [0, 1])
def test_mixed_minor_versions_lock_and_appear_in_every_message(grandmaster, radio, server_version):
    grandmaster.config["minor_version"] = server_version
    radio.config["minor_version"] = 1 - server_version
    radio.config["parent"][0]["short_exchange"] = False
    with PathDevice(grandmaster, radio) as device:
        grandmaster.start()
        radio.start().wait_for_status(state="locked")
        wait_until(
            lambda: len({get_message_type(data) for _, data in device.forwarded_messages}) == 6,
            "all six message types are forwarded",
        )
    for sender, receiver in [(grandmaster, radio), (radio, grandmaster)]:
        versions = {data[VERSION_OFFSET] for data in device.get_forwarded_messages(receiver)}
        assert versions == {sender.config["minor_version"] << 4 | 2}


@pytest.mark.parametrize("timescale_flag", [0, PTP_TIMESCALE_FLAG])
@pytest.mark.parametrize("valid_flag", [0, UTC_OFFSET_VALID_FLAG])
def test_radio_has_tai_and_the_utc_offset_across_failover(
    network, grandmaster, relay, timescale_flag, valid_flag
):
    alternate = network.add_daemon("alternate", "grandmaster")
    relay.config["parent"].append(alternate.make_parent_table())
    shift_s = 0 if timescale_flag else -UTC_OFFSET_S
    if not valid_flag:
        relay.config["parent"][0]["third_party"] = {"timescale": "tai" if timescale_flag else "utc"}
    message_filter = make_third_party_filter(timescale_flag | valid_flag, shift_s)
    with PathDevice(grandmaster, relay, message_filter=message_filter):
        radio = network.add_daemon("radio", "radio", [relay.start()])
        radio.start().run_ctl("wait-locked")
        assert read_checked_page(radio).utc_offset_s == UTC_OFFSET_S
        assert radio.get_status()["utc_offset_valid"] == bool(valid_flag)
        identity = alternate.start().get_status()["identity"]
        relay.wait_for_usable_sources()
    radio.wait_for_status(state="locked", grandmaster=identity, utc_offset_valid=True)
    assert read_checked_page(radio).utc_offset_s == UTC_OFFSET_S


def test_leap_second_is_applied_without_a_new_report(network, grandmaster, relay):
    midnight_s = int(time.time()) + 30
    shift_s = calendar.timegm((time.gmtime().tm_year + 1, 7, 1, 0, 0, 0)) - midnight_s
    time_flags = PTP_TIMESCALE_FLAG | UTC_OFFSET_VALID_FLAG | LEAP61_FLAG
    message_filter = make_third_party_filter(time_flags, shift_s)
    with PathDevice(grandmaster, relay, message_filter=message_filter):
        stopped = network.add_daemon("stopped", "relay", [relay.start()])
        isolated = network.add_daemon("isolated", "relay", [stopped.start()]).start()
        isolated.wait_for_status(serving=True, utc_offset_s=UTC_OFFSET_S, leap_s=1)
        stopped.stop()
        wait_until(lambda: time.time() > midnight_s + 1, "the leap second ends")

        for daemon, state in [(relay, "locked"), (stopped, "holdover"), (isolated, "holdover")]:
            reading = read_checked_page(daemon, shift_s)
            assert (reading.state, reading.utc_offset_s) == (state, UTC_OFFSET_S + 1)
            assert reading.flags == READING_UTC_OFFSET_VALID_FLAG | READING_PROVEN_FLAG
        for daemon in (relay, isolated):
            announce = request_announce(daemon)
            assert announce is not None
            assert (announce.utc_offset_s, announce.leap61) == (UTC_OFFSET_S + 1, False)
        assert relay.read_state_changes() == ["locked"]


def test_relay_repeats_only_propagated_tlvs(grandmaster, relay):
    propagated_tlv = encode_tlv(0x4000, b"\xAB" * 1300)
    local_tlv = encode_tlv(0x8000, b"\xCD" * 16)

    def append_tlvs(message):
        if get_message_type(message) != ANNOUNCE:
            return message
        return update_message_length(message + local_tlv + propagated_tlv)

    def receive_announce():
        announce = request_announce(relay)
        return announce.payload if announce else b""

    with PathDevice(grandmaster, relay, message_filter=append_tlvs):
        relay.start()
        wait_until(lambda: propagated_tlv in receive_announce(), "the relay repeats the TLV")
        assert local_tlv not in receive_announce()


def test_every_truncated_message_is_counted_and_keeps_the_lock(grandmaster, relay, tmp_path):
    run_command(BUILD_DIRECTORY / "test-bin/write_sample_packets", tmp_path)
    with PathDevice(grandmaster, relay) as device:
        relay.start().wait_for_status(state="locked")
        truncated_count = 0
        for path in tmp_path.iterdir():
            message = path.read_bytes()
            for size in range(1, len(message)):
                device.inject_message(message[:size], relay)
                truncated_count += 1
                if truncated_count % MAX_BURST_PACKET_COUNT == 0:
                    relay.wait_for_counter("malformed_count", truncated_count)
        relay.wait_for_counter("malformed_count", truncated_count)
        assert relay.get_counter("malformed_count") == truncated_count > 0
        assert relay.read_state_changes() == ["locked"]
