"""Faults reported from other PTP deployments, in which a node misstated its quality or state."""

import itertools
import signal
import time

import pytest

from harness import PHASE_BUDGET_NS, UTC_OFFSET_S, wait_until
from monitoring import Announce, enable_metrics, fetch_metrics, request_announce
from page_reader import STATE_NAMES, read_checked_page, read_page, try_read_checked_page


def renew_reference(grandmaster, *options, duration_s=3600):
    grandmaster.run_ctl("reference", "renew", "--duration-s", duration_s, *options)


def remove_repeats(values):
    return [value for value, _ in itertools.groupby(values)]


def get_announced_class(server):
    announce = request_announce(server)
    return announce and announce.clock_class


@pytest.fixture
def grandmaster(grandmaster):
    grandmaster.config["reference"] = {"source": "lease"}
    return grandmaster


@pytest.fixture
def relay(network, grandmaster):
    daemon = network.add_daemon("relay", "relay", [grandmaster])
    enable_metrics(daemon)
    return daemon


def test_class_6_is_announced_only_with_a_lock(grandmaster, relay):
    def check_recovery():
        assert get_announced_class(grandmaster) != 6
        assert get_announced_class(relay) != 6
        renew_reference(grandmaster)
        for daemon in (grandmaster, relay):
            wait_until(lambda: get_announced_class(daemon) == 6, "class 6 is announced")
            assert read_checked_page(daemon).bound_ns <= PHASE_BUDGET_NS
            assert daemon.get_status()["state"] == "locked"

    grandmaster.start()
    relay.start()
    check_recovery()

    grandmaster.run_ctl("reference", "revoke")
    relay.wait_for_status(state="holdover")
    check_recovery()

    for daemon in (grandmaster, relay):
        daemon.stop(signal.SIGKILL)
        assert request_announce(daemon.start()) is None
    check_recovery()


def test_lease_expires_without_renewal(grandmaster):
    renew_reference(grandmaster.start(), duration_s=3)
    wait_until(lambda: grandmaster.read_state_changes() == ["locked", "holdover"], "it expires")
    assert grandmaster.get_status()["reason"] == "reference_lost"


@pytest.mark.parametrize("order", itertools.permutations(range(3)), ids=str)
def test_advertised_state_converges_after_restarts_in_any_order(network, grandmaster, relay, order):
    daemons = [grandmaster, relay, network.add_daemon("leaf", "relay", [relay])]

    def start_daemon(daemon):
        daemon.start()
        if daemon is grandmaster:
            renew_reference(grandmaster, "--utc-offset-s", 38)

    def wait_for_convergence():
        expected = Announce(clock_class=6, utc_offset_s=38, utc_offset_valid=True, leap61=False)
        for daemon in daemons:
            wait_until(lambda: request_announce(daemon) == expected, f"{daemon.name} converges")

    for daemon in daemons:
        start_daemon(daemon)
    wait_for_convergence()
    for index in order:
        daemons[index].stop(signal.SIGKILL)
        start_daemon(daemons[index])
    wait_for_convergence()


def test_expired_leap_data_raises_an_alarm_and_keeps_the_lock(grandmaster, relay):
    renew_reference(grandmaster.start(), "--utc-offset-s", UTC_OFFSET_S)
    relay.start().wait_for_status(state="locked", utc_offset_valid=True)
    renew_reference(grandmaster)
    relay.wait_for_status(utc_offset_valid=False, utc_offset_s=UTC_OFFSET_S, leap_s=0)
    assert fetch_metrics(relay)["synctree_utc_offset_valid"] == 0
    assert read_checked_page(relay).state == "locked"
    assert relay.read_state_changes() == ["locked"]


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_page_stays_true_without_its_writer(grandmaster, radio, signal_number):
    renew_reference(grandmaster.start())
    radio.start()
    wait_until(lambda: getattr(read_page(radio.page_path), "state", None) == "locked", "it locks")
    radio.send_signal(signal_number)
    readings = []
    for _ in range(300):
        readings.append(try_read_checked_page(radio))
        time.sleep(0.01)
    times_ns = [reading.time_ns for reading in readings if reading is not None]
    assert times_ns == sorted(times_ns)
    # A writer that stopped inside an update makes reads fail, which is also truthful.
    if readings[0] is not None and readings[-1] is not None:
        assert readings[-1].state == "holdover"
        assert readings[-1].bound_ns > readings[0].bound_ns


def test_page_status_metrics_events_and_announce_agree(grandmaster, relay):
    expected_changes = []

    def check_state(state, announced_classes):
        status = relay.wait_for_status(state=state)
        wait_until(lambda: read_checked_page(relay).state == state, "the update activates", 1)
        metrics = fetch_metrics(relay)
        assert metrics["synctree_state"] == STATE_NAMES.index(state)
        assert metrics["synctree_clock_class"] == status["clock_class"]
        relay.wait_for_status(serving=state != "free-running")
        assert get_announced_class(relay) in announced_classes
        expected_changes.append(state)
        assert relay.read_state_changes() == expected_changes

    renew_reference(grandmaster.start())
    relay.start()
    check_state("locked", [6])
    grandmaster.run_ctl("reference", "revoke")
    check_state("holdover", [135, 165])
    renew_reference(grandmaster)
    check_state("locked", [6])
    grandmaster.stop(signal.SIGKILL)
    check_state("holdover", [135, 165])
    relay.run_ctl("reset-clock")
    check_state("free-running", [None])


def test_each_source_change_logs_one_event_including_the_loss_of_all(network):
    primary, alternate = (network.add_daemon(name, "grandmaster") for name in ("a", "b"))
    radio = network.add_daemon("radio", "radio", [primary.start(), alternate]).start()
    radio.wait_for_status(state="locked")
    alternate.start()
    radio.wait_for_usable_sources()
    identities = [daemon.get_status()["identity"] for daemon in (primary, alternate)]
    primary.stop(signal.SIGKILL)
    radio.wait_for_status(state="locked", parent="b", grandmaster=identities[1])
    alternate.stop(signal.SIGKILL)
    radio.wait_for_status(state="holdover", parent=None, reason="no_response")
    # The log is written by another thread, so it can lag behind the status.
    wait_until(lambda: radio.read_events("source_changed")[-1]["parent"] is None, "the log ends")
    sources = [
        (event["parent"], event["grandmaster"]) for event in radio.read_events("source_changed")
    ]
    assert remove_repeats(sources) == sources
    assert remove_repeats(parent for parent, _ in sources) == ["a", "b", None]
    assert remove_repeats(identity for _, identity in sources) == identities
    assert radio.read_state_changes() == ["locked", "holdover"]
