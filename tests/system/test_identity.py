"""Default clock identities, and the alarm for nodes that share one."""

import pytest

from harness import SYNCTREED, UTC_OFFSET_S, run_command
from keys import configure_keys

SHARED_IDENTITY = "021122.fffe.334455"


def read_default_identity(daemon, host, network_table):
    daemon.config["network"] = network_table
    identity = daemon.start([*host.command_prefix, SYNCTREED]).get_status()["identity"]
    daemon.stop()
    return identity


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
def test_cloned_hosts_derive_different_identities(hosts, grandmaster):
    assert len({read_default_identity(grandmaster, host, {}) for host in hosts}) == 2


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
def test_identity_survives_an_interface_rename(hosts, grandmaster):
    host = hosts[0]
    identity = read_default_identity(grandmaster, host, {"interface": host.interface})
    for change in (["down"], ["name", "renamed0", "up"]):
        run_command(*host.command_prefix, "ip", "link", "set", host.interface, *change)
    for network_table in ({"interface": "renamed0"}, {}):
        assert read_default_identity(grandmaster, host, network_table) == identity


@pytest.mark.parametrize("role", ["grandmaster", "radio"])
def test_peers_with_one_identity_are_named(network, grandmaster, radio, role):
    clones = [network.add_daemon(name, role, [grandmaster]) for name in ("a", "b")]
    radio.config["parent"] = [clone.make_parent_table() for clone in clones]
    observer = (radio if role == "grandmaster" else grandmaster).start()
    for clone in clones:
        clone.config["clock_identity"] = SHARED_IDENTITY
        clone.start()
    message = observer.wait_for_alarm("duplicate_identity")
    assert all(text in message for text in (SHARED_IDENTITY, clones[0].address, clones[1].address))
    assert message in observer.run_ctl("status").stdout
    assert observer.wait_for_events("alarm_raised")[0]["message"] == message

    del clones[1].config["clock_identity"]
    clones[1].stop()
    clones[1].start()
    observer.wait_for_status(alarms={})


def test_client_with_the_identity_of_its_parent_is_named(grandmaster, radio):
    for daemon in (grandmaster, radio):
        daemon.config["clock_identity"] = SHARED_IDENTITY
        daemon.start()
    assert f"this node and client {radio.address}" in grandmaster.wait_for_alarm(
        "duplicate_identity"
    )
    assert f"this node and parent {grandmaster.address}" in radio.wait_for_alarm(
        "duplicate_identity"
    )


def test_authenticated_client_with_the_identity_of_its_parent_is_named(grandmaster, radio):
    for daemon in (grandmaster, radio):
        daemon.config["clock_identity"] = SHARED_IDENTITY
        configure_keys(daemon, [1], 1).start()
    assert radio.address in grandmaster.wait_for_alarm("duplicate_identity")
    radio.stop()
    grandmaster.wait_for_status(alarms={})


def test_clone_with_a_wrong_time_is_not_taken_for_the_same_grandmaster(network, grandmaster):
    ahead = network.add_daemon("ahead", "grandmaster")
    ahead.config["reference"]["utc_offset_s"] = UTC_OFFSET_S + 1
    for clone in (ahead, grandmaster):
        clone.config["clock_identity"] = SHARED_IDENTITY
        clone.start().wait_for_status(serving=True)
    radio = network.add_daemon("radio", "radio", [ahead, grandmaster]).start()
    radio.wait_for_status(disputed=True)
    radio.wait_for_counter("received_count", 100)
    assert radio.read_state_changes() == []
