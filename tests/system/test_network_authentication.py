"""Networks, parents and Ethernet ports with keys of their own, or with none."""

import pytest

from ethernet_site import EthernetSite
from harness import SYNCTREED, wait_until
from keys import KEYS, configure_keys
from test_ptp4l_network import get_ptp4l_version, start_ptp4l_client

OTHER_KEYS = {"spp": 4, "active_key_id": 2}


def add_other_association(daemon):
    with (daemon.directory / "sa.cfg").open("a") as file:
        file.write(f"\n[security_association]\nspp 4\nseqid_window 0\n2 {KEYS[2]}\n")


def start_signed_relay(network, grandmaster):
    relay = configure_keys(network.add_daemon("relay", "relay", [grandmaster]), [1], 1)
    add_other_association(relay)
    return relay.start()


@pytest.mark.parametrize("keys", [False, OTHER_KEYS], ids=["unsigned", "other-key"])
def test_client_network_has_its_own_keys(network, grandmaster, keys):
    configure_keys(grandmaster, [1], 1).start()
    relay = start_signed_relay(network, grandmaster)
    inside, outside, signed = (network.add_daemon(name, "radio", [relay]) for name in "abc")
    for radio in (inside, outside, signed):
        add_other_association(configure_keys(radio, [1], 1))
        if radio is not signed and keys:
            radio.config["authentication"] |= keys
        elif radio is not signed:
            del radio.config["authentication"]
        radio.start()
    signed.wait_for_status(state="locked")

    relay.config["authentication"]["network"] = [
        {"clients": [inside.address], "authentication": keys}
    ]
    relay.reload_config()

    inside.wait_for_status(state="locked")
    relay.wait_for_counter(
        "authentication_failure_count", relay.get_counter("authentication_failure_count") + 1
    )
    assert outside.get_status()["state"] == "free-running"
    assert signed.read_state_changes() == ["locked"]
    key_ids = {row["address"].split(":")[0]: row["key_id"] for row in relay.query_json("clients")}
    assert key_ids == {inside.address: 2 if keys else None, signed.address: 1}


def test_unsigned_client_network_does_not_cover_a_parent(network, grandmaster):
    grandmaster.start()
    everyone = [{"clients": ["127.0.0.0/8"], "authentication": False}]
    relay = start_signed_relay(network, grandmaster)
    relay.config["authentication"]["network"] = everyone
    relay.reload_config()
    relay.wait_for_counter(
        "authentication_failure_count", relay.get_counter("authentication_failure_count") + 3
    )
    assert relay.get_status()["state"] == "free-running"

    relay.config["parent"][0]["authentication"] = False
    relay.reload_config()
    relay.wait_for_status(state="locked")


@pytest.mark.parametrize("is_signed", [False, True])
def test_only_a_signed_objection_ends_the_relays_lock(network, grandmaster, is_signed):
    configure_keys(grandmaster, [1], 1)
    relay = configure_keys(network.add_daemon("relay", "relay", [grandmaster]), [1], 1)
    relay.config["parent"][0] |= {"max_asymmetry_ns": 100_000, "min_round_trip_ns": 1}
    radio = configure_keys(network.add_daemon("radio", "radio", [grandmaster, relay]), [1], 1)
    if not is_signed:
        radio.config["parent"][1]["authentication"] = False
        unsigned = {"clients": [radio.address], "authentication": False}
        relay.config["authentication"]["network"] = [unsigned]
    for daemon in network.daemons:
        daemon.start()
    radio.wait_for_status(state="locked")
    radio.wait_for_usable_sources()

    relay.config["parent"][0]["delay_asymmetry_ns"] = 100_000_000
    relay.reload_config()

    if is_signed:
        relay.wait_for_status(disputed=True, state="holdover")
    else:
        wait_until(
            lambda: radio.query_json("sources")[1]["falseticker_reason"], "the radio objects"
        )
        relay.wait_for_exchanges(64)
        assert not relay.read_events("dispute_started")


def test_parents_with_one_address_need_the_same_keys(radio):
    add_other_association(configure_keys(radio, [1], 1))
    parent = {"address": "192.0.2.1", "port": 319, "authentication": False}
    radio.config["parent"] = [parent, parent | {"port": 1319, "authentication": OTHER_KEYS}]
    assert "parent[1].authentication must be the same" in radio.expect_start_failure(2)


def test_unsigned_ptp4l_is_served_by_a_signing_node(network, hosts, grandmaster):
    server, client = hosts
    unsigned = [{"clients": [client.address], "authentication": False}]
    configure_keys(grandmaster, [1], 1)
    grandmaster.config["authentication"]["network"] = unsigned
    grandmaster.config |= {"network": {}, "server": {"allowed_networks": [client.address]}}
    grandmaster.start([*server.command_prefix, SYNCTREED])
    assert "bad message" not in start_ptp4l_client(network, client, [server.address]).read_text()


def test_each_ethernet_port_has_its_own_keys(network, grandmaster, radio):
    site = EthernetSite(network)
    add_other_association(configure_keys(grandmaster, [1], 1))
    site.add_ports(grandmaster)
    site.add_ports(grandmaster, 2, authentication=OTHER_KEYS)
    site.start_daemon(grandmaster)
    site.start_ptp4l("unsigned", "-s", "-i", "peer0").wait_for_offset()

    add_other_association(configure_keys(radio, [1], 1))
    del radio.config["parent"]
    radio.config["ethernet_port"] = [{"interface": f"peer{n}", "role": "client"} for n in (0, 1)]
    assert "ethernet_port[0].authentication is required" in radio.expect_start_failure(2)
    for port in radio.config["ethernet_port"]:
        port["authentication"] = OTHER_KEYS
    assert site.start_daemon(radio).wait_for_status(state="locked")["parent"] == "ethernet:peer1"
    wait_until(
        lambda: radio.query_json("ports")[0]["authentication_failure_count"],
        "the client port rejects unsigned frames",
    )

    if get_ptp4l_version() >= (4, 3):
        settings = f"domainNumber 24\nsa_file {radio.directory}/sa.cfg\nspp 4\nactive_key_id 2\n"
        site.start_ptp4l("signed", "-s", "-i", "peer2", settings=settings).wait_for_offset()
