"""Running daemons authenticate each other, rotate keys and recover from restarts."""

import signal

import pytest

from harness import SYNCTREECTL, run_command
from keys import configure_keys
from page_reader import read_checked_page
from path_device import PathDevice


@pytest.fixture
def tree(network):
    grandmaster = network.add_daemon("grandmaster", "grandmaster")
    relay = network.add_daemon("relay", "relay", [grandmaster])
    relay.config["server"]["worker_count"] = 2
    radio = network.add_daemon("radio", "radio", [relay])
    for daemon in network.daemons:
        configure_keys(daemon, [1], 1).start()
    radio.wait_for_status(state="locked")
    return grandmaster, relay, radio


def test_key_rotation_keeps_the_lock(tree):
    radio = tree[-1]
    for key_ids, active_key_id in [([1, 2], 1), ([1, 2], 2), ([2], 2)]:
        for daemon in tree:
            configure_keys(daemon, key_ids, active_key_id).run_ctl("reload")
            radio.wait_for_exchanges()
    for daemon in tree:
        assert daemon.read_state_changes() == ["locked"]
        assert daemon.get_counter("authentication_failure_count") == 0


def test_lock_returns_after_a_relay_crash(tree):
    _, relay, radio = tree
    relay.stop(signal.SIGKILL)
    radio.wait_for_status(state="holdover")
    relay.start()
    radio.wait_for_status(state="locked")


def test_replayed_and_modified_messages_are_dropped(grandmaster, radio):
    with PathDevice(grandmaster, radio) as device:
        for daemon in (grandmaster, radio):
            configure_keys(daemon, [1], 1).start()
        radio.wait_for_status(state="locked")
        radio.wait_for_exchanges()
        for daemon in (grandmaster, radio):
            replay_count = daemon.get_counter("replay_count")
            for message in device.get_forwarded_messages(daemon)[-8:]:
                device.inject_message(message, daemon)
                device.inject_message(message[:-1] + bytes([message[-1] ^ 1]), daemon)
            daemon.wait_for_counter("replay_count", replay_count + 8)
            daemon.wait_for_counter("authentication_failure_count", 8)
        assert read_checked_page(radio).state == "locked"
        assert radio.read_state_changes() == ["locked"]


@pytest.mark.parametrize("keys", [None, {1: "SHA256-128 HEX:" + "33" * 32}], ids=["none", "wrong"])
def test_client_without_the_key_gets_no_packet(network, keys):
    grandmaster = configure_keys(network.add_daemon("grandmaster", "grandmaster"), [1], 1).start()
    radio = network.add_daemon("radio", "radio", [grandmaster])
    if keys:
        configure_keys(radio, [1], 1, keys)
    radio.start()
    grandmaster.wait_for_counter("authentication_failure_count", 4)
    assert grandmaster.get_counter("sent_count") == 0
    assert radio.get_status()["state"] == "free-running"


@pytest.mark.parametrize(
    "change, expected_error",
    [
        ({"spp": 4}, "authentication.spp must name an association"),
        ({"active_key_id": 2}, "authentication.active_key_id must name a key of spp 3"),
        ({"sa_file": "missing.cfg"}, "missing.cfg"),
        ({"sa_file": "synctreed.toml"}, "synctreed.toml:1: expected [security_association]"),
    ],
)
def test_bad_configuration_names_its_cause(network, change, expected_error):
    daemon = configure_keys(network.add_daemon("grandmaster", "grandmaster"), [1], 1)
    daemon.config["authentication"].update(change)
    daemon.write_config()
    result = run_command(SYNCTREECTL, "check-config", daemon.config_path, expected_status=2)
    assert expected_error in result.stderr


def test_empty_key_file_is_named(radio):
    configure_keys(radio, [1], 1)
    (radio.directory / "sa.cfg").write_text("")
    result = run_command(SYNCTREECTL, "check-config", radio.config_path, expected_status=2)
    assert "sa.cfg: the file has no [security_association] line" in result.stderr


@pytest.mark.parametrize("mode", [0o666, 0o644, 0o660], ids=oct)
def test_exposed_key_file_is_refused(radio, mode):
    configure_keys(radio, [1], 1)
    (radio.directory / "sa.cfg").chmod(mode)
    result = run_command(SYNCTREECTL, "check-config", radio.config_path, expected_status=2)
    assert f"got mode {mode:04o}" in result.stderr


def test_signed_packet_from_outside_the_allowed_networks_gets_no_answer(grandmaster, radio):
    grandmaster.config["server"]["allowed_networks"] = ["127.0.0.0/9"]
    for daemon in (grandmaster, radio):
        configure_keys(daemon, [1], 1).start()
    grandmaster.wait_for_counter("received_count", 4)
    assert grandmaster.get_counter("sent_count") == 0
