"""Running daemons authenticate each other, rotate keys and recover from restarts."""

import signal

import pytest

from harness import SYNCTREECTL, run_command, wait_until
from keys import configure_keys
from monitoring import enable_metrics, fetch_metrics
from packet_paths import use_both_packet_paths  # noqa: F401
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


def wait_for_peer_keys(daemon, expected_key_ids):
    """`expected_key_ids` has those of the parents, then those of the clients."""

    def list_key_ids():
        return [
            peer["key_id"] for name in ("sources", "clients") for peer in daemon.query_json(name)
        ]

    wait_until(lambda: list_key_ids() == expected_key_ids, f"peers use keys {expected_key_ids}")


@pytest.mark.parametrize("order, short_exchange", [((0, 1, 2), True), ((2, 1, 0), False)])
def test_authentication_is_turned_on_and_off_without_holdover(network, order, short_exchange):
    grandmaster = network.add_daemon("grandmaster", "grandmaster")
    relay = network.add_daemon("relay", "relay", [grandmaster])
    relay.config["server"]["worker_count"] = 2
    radio = network.add_daemon("radio", "radio", [relay])
    radio.config["parent"][0]["short_exchange"] = short_exchange
    enable_metrics(relay)
    daemons = [network.daemons[index].start() for index in order]
    radio.wait_for_status(state="locked")

    for mode in ("permissive", "enforced", "permissive", "off"):
        for daemon in daemons:
            configure_keys(daemon, [2], 2, enforce=mode == "enforced")
            if mode == "off":
                del daemon.config["authentication"]
            daemon.reload_config()
            radio.wait_for_exchanges(32)  # Longer than a lock outlasts a broken link.
        wait_for_peer_keys(relay, [None, None] if mode == "off" else [2, 2])
        assert f"Authentication  {mode}" in relay.run_ctl("status").stdout
        for command in ("sources", "clients"):
            header, row = map(str.split, relay.run_ctl(command).stdout.splitlines())
            assert row[header.index("KEY")] == ("-" if mode == "off" else "2")
        assert fetch_metrics(relay)[f'synctree_authentication_info{{authentication="{mode}"}}'] == 1
    assert daemons[0].get_counter("unsigned_count") > 0
    for daemon in daemons:
        assert daemon.read_state_changes() == ["locked"]
        assert daemon.get_counter("authentication_failure_count") == 0


def test_permissive_node_shows_a_wrong_key_and_rejects_it_once_enforced(grandmaster, radio):
    configure_keys(grandmaster, [1], 1, enforce=False).start()
    configure_keys(radio, [1], 1, {1: "SHA256-128 HEX:" + "33" * 32}, enforce=False).start()
    radio.wait_for_status(state="locked")
    for daemon in (grandmaster, radio):
        wait_for_peer_keys(daemon, [None])
        assert daemon.get_counter("authentication_failure_count") > 0
    configure_keys(grandmaster, [1], 1).run_ctl("reload")
    radio.wait_for_status(state="holdover")


def test_key_rotation_keeps_the_lock(tree, packet_path):
    radio = tree[-1]
    for key_ids, active_key_id in [([1, 2], 1), ([1, 2], 2), ([2], 2)]:
        for daemon in tree:
            configure_keys(daemon, key_ids, active_key_id).run_ctl("reload")
            radio.wait_for_exchanges()
        wait_for_peer_keys(tree[1], [active_key_id, active_key_id])
    for daemon in tree:
        assert daemon.read_state_changes() == ["locked"]
        assert daemon.get_counter("authentication_failure_count") == 0
    assert (tree[1].get_counter("raw_request_count") > 0) == (packet_path == "fast")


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
