"""A client with a second parent objects to a relay's false edit."""

import pytest


@pytest.mark.parametrize("worker_count", [1, 8])
def test_relay_disputes_its_own_false_edit_until_it_is_undone(network, grandmaster, worker_count):
    relay = network.add_daemon("relay", "relay", [grandmaster])
    relay.config["server"]["worker_count"] = worker_count
    relay.config["parent"][0] |= {"max_asymmetry_ns": 100_000, "min_round_trip_ns": 1}
    radio = network.add_daemon("radio", "radio", [grandmaster, relay])
    for daemon in (grandmaster, relay, radio):
        daemon.start()
    radio.wait_for_status(state="locked")
    radio.wait_for_usable_sources()

    relay.config["parent"][0]["delay_asymmetry_ns"] = 100_000_000
    relay.reload_config()
    relay.wait_for_status(disputed=True, state="holdover")

    relay.config["parent"][0]["delay_asymmetry_ns"] = 0
    relay.reload_config()
    relay.wait_for_status(disputed=False, state="locked")
