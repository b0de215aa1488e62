"""The keys that synctree-fleet apply gives to real daemons, of which two relays form a ring."""

import hmac
import itertools
import json
import re
import shutil
import socket

import pytest

from fleet_commands import HEADER, SYNCTREE_FLEET, run_plan
from harness import (
    EVENT_PORT,
    GENERAL_PORT,
    SOURCE_DIRECTORY,
    SYNCTREECTL,
    SYNCTREED,
    allocate_address,
    run_command,
    wait_until,
)
from monitoring import METRICS_PORT
from packet_paths import use_both_packet_paths  # noqa: F401
from ptp_messages import ANNOUNCE, encode_grant_request, encode_tlv, update_message_length
from recorded_fleet import plan
from synctree_fleet import link_keys, report_reader, report_table

PARENTS: dict[str, list[str]] = {
    "gm": [],
    "east": ["gm", "west"],
    "west": ["gm", "east"],
    "radio-a": ["east", "west"],
    "radio-b": ["west", "east"],
}
CLASSES = f"""timestamping = "kernel"
phase_budget_ns = 1e7
metrics_port = {METRICS_PORT}
[oscillator.host]
declared = {{ max_offset_ppb = 600000, max_wander_ppb = 2000 }}
[link.loopback]
[settings.oscillator.host]
network.port = {EVENT_PORT}
paths = {{ clock_page = "clock", control_socket = "control" }}
[settings.grandmaster]
reference.source = "system_clock"
[settings.relay]
server.worker_count = 2
server.allowed_networks = ["127.0.0.0/8"]
"""
FAST_PATH_SETTINGS = 'network.interface = "lo"\nserver.fast_path = true\n'
AUTHENTICATION_TLV = 0x8009
ICV_SIZE = 16


def sign_message(key_id, secret):
    """Returns a request for Announce."""
    value = bytes(2) + key_id.to_bytes(4, "big") + bytes(ICV_SIZE)
    request = encode_grant_request("127.0.0.1", ANNOUNCE, 10)
    message = bytes(update_message_length(request + encode_tlv(AUTHENTICATION_TLV, value)))
    return message[:-ICV_SIZE] + hmac.digest(secret, message[:-ICV_SIZE], "sha256")[:ICV_SIZE]


class RingFleet:
    """It starts as an installation by hand does, with the shared key."""

    def __init__(self, network):
        self.network, self.directory = network, network.directory
        self.addresses = {name: allocate_address() for name in PARENTS}
        self.processes = {}
        self.run_plan(PARENTS)
        for name in PARENTS:
            (self.directory / name).mkdir()
            (self.directory / name / "bin").symlink_to(SYNCTREED.parent)
            shutil.copy(self.directory / "plan/configs/sa.cfg", self.directory / name)
            self.start_daemon(name)
        self.wait_for_links()

    def run_plan(self, names, *options):
        rows = [f"{HEADER},neighbors"]
        for name in names:
            role = "radio" if "radio" in name else "relay" if PARENTS[name] else "grandmaster"
            parents = " ".join(PARENTS[name])
            neighbors = "radio-b" if name == "radio-a" else ""
            rows.append(f"{name},{role},{self.addresses[name]},{parents},host,loopback,{neighbors}")
        classes = CLASSES + (FAST_PATH_SETTINGS if self.network.uses_fast_path else "")
        run_plan(self.directory, "\n".join(rows), classes, 1, options)

    def start_daemon(self, name):
        host = self.directory / name
        shutil.copy(self.directory / f"plan/configs/{name}.toml", host / "synctreed.toml")
        with (host / "log").open("a") as log:
            self.processes[name] = self.network.start_process(
                SYNCTREED, "--config", host / "synctreed.toml", stderr=log
            )
        wait_until(lambda: self.get_status(name), f"{name} answers")

    def stop_daemon(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def get_status(self, name):
        command = [SYNCTREECTL, "--socket", self.directory / name / "control", "--json", "status"]
        return json.loads(run_command(*command, expected_status=None).stdout or "{}")

    def list_conditions(self, name):
        return {source["condition"] for source in self.get_status(name)["sources"]}

    def wait_for_links(self, names=("radio-a", "radio-b")):
        for name in names:
            wait_until(lambda: self.list_conditions(name) == {"usable"}, f"{name} has two parents")
            wait_until(lambda: self.get_status(name)["state"] == "locked", f"{name} locks")

    def wait_for_neighbor(self):
        def has_relative_bound():
            command = [SYNCTREECTL, "--config", self.directory / "radio-b/synctreed.toml"]
            output = run_command(*command, "neighbors", "--json", expected_status=None).stdout
            return any(item["condition"] == "committed" for item in json.loads(output or "[]"))

        wait_until(has_relative_bound, "radio-b has a bound to radio-a")

    def apply_plan(self):
        """Returns the nodes that got a command."""
        (log_path := self.directory / "commands.log").write_text("")
        script = SOURCE_DIRECTORY / "bench/fleet/apply_to_host.sh"
        command = f'[ "$SYNCTREE_ACTION" = reload ] && {script} {self.directory}'
        run_command(SYNCTREE_FLEET, "apply", self.directory / "plan", "--command", command)
        return set(log_path.read_text().split()) - {"reload"}

    def count_holdovers(self, name):
        return (self.directory / name / "log").read_text().count('"state":"holdover"')

    def read_key_file(self, name):
        return (self.directory / name / "sa.cfg").read_text()

    def list_secrets(self, name):
        """Returns the node's secrets, and the keys that each derives for every address."""
        secrets = set(map(bytes.fromhex, re.findall(r"HEX:(\w+)", self.read_key_file(name))))
        encoded = map(link_keys.LinkKeyRing().encode_node, self.addresses.values())
        return secrets | {
            link_keys.expand_key(secret, label + node)
            for node in encoded
            for secret in secrets
            for label in (b"synctree client", b"synctree server")
        }

    def expect_rejection(self, sender, receiver, key_id, secrets):
        """Sends a message with each of `secrets` from the address of `sender`."""

        def count_failures():
            return self.get_status(receiver)["counters"]["authentication_failure_count"]

        expected_count = count_failures() + len(secrets)
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.bind((self.addresses[sender], 0))
            for secret in secrets:
                client.sendto(
                    sign_message(key_id, secret), (self.addresses[receiver], GENERAL_PORT)
                )
        wait_until(lambda: count_failures() == expected_count, f"{receiver} rejects each message")

    def fetch_report_ages_ms(self, server):
        fleet_plan = plan.load_plan(self.directory / "plan")
        (table,) = report_table.fetch_tables(fleet_plan, [server], "/reports", 30).values()
        reports = report_reader.iterate_reports(table)
        return {report_table.format_address(address): age_ms for address, age_ms, _ in reports}


@pytest.fixture
def fleet(network):
    return RingFleet(network)


def test_after_the_migration_no_node_can_sign_for_a_link_of_two_others(fleet):
    shared_secret = bytes.fromhex(re.findall(r"HEX:(\w+)", fleet.read_key_file("gm"))[0])
    assert fleet.apply_plan() == PARENTS.keys()
    fleet.wait_for_links()
    assert fleet.count_holdovers("radio-a") == fleet.count_holdovers("radio-b") == 0
    key_id = fleet.get_status("gm")["active_key_id"]
    for name in PARENTS:
        output = run_command(SYNCTREE_FLEET, "keys", fleet.directory / "plan", name).stdout
        assert output == fleet.read_key_file(name) and shared_secret.hex() not in output
    links = {frozenset((name, parent)) for name in PARENTS for parent in PARENTS[name]}
    links.add(frozenset(("radio-a", "radio-b")))
    fleet.wait_for_neighbor()
    for sender, receiver in itertools.permutations(PARENTS, 2):
        if {sender, receiver} in links:
            fleet.expect_rejection(sender, receiver, 1, [shared_secret])
            for holder in PARENTS.keys() - {sender, receiver}:
                fleet.expect_rejection(sender, receiver, key_id, fleet.list_secrets(holder))

    # With the right key, the same message gets a signed answer.
    pattern = rf"peer {fleet.addresses['east']} HEX:(\w+)"
    secret = bytes.fromhex(re.findall(pattern, fleet.read_key_file("radio-a"))[0])
    assert secret in fleet.list_secrets("east")
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.bind((fleet.addresses["radio-a"], GENERAL_PORT + 2))
        client.settimeout(60)
        client.sendto(sign_message(key_id, secret), (fleet.addresses["east"], GENERAL_PORT))
        answer = client.recv(2048)
    assert hmac.digest(secret, answer[:-ICV_SIZE], "sha256").startswith(answer[-ICV_SIZE:])


@pytest.mark.parametrize("change", ["other_keys", "revoked", "removed_and_added"])
def test_radio_without_its_current_keys_gets_no_time_and_stores_no_report(fleet, change):
    fleet.apply_plan()
    address, key_path = fleet.addresses["radio-a"], fleet.directory / "radio-a/sa.cfg"
    old_text = fleet.read_key_file("radio-b" if change == "other_keys" else "radio-a")
    if change == "revoked":
        fleet.run_plan(PARENTS, "--revoke-keys", "radio-a")
        assert fleet.apply_plan() == {"east", "west", "radio-a", "radio-b"}
    elif change == "removed_and_added":
        fleet.run_plan([name for name in PARENTS if name != "radio-a"])
        assert fleet.apply_plan() == {"east", "west", "radio-b"}
        # The relays' allowed_networks still has its address.
        wait_until(lambda: fleet.list_conditions("radio-a") == {"no_response"}, "it is rejected")
        fleet.run_plan(PARENTS)
        assert fleet.apply_plan() == {"east", "west", "radio-a", "radio-b"}
    fleet.wait_for_links()
    fleet.wait_for_neighbor()
    wait_until(lambda: address in fleet.fetch_report_ages_ms("east"), "radio-a reports")

    fleet.stop_daemon("radio-a")
    # The daemon refuses a file without a key for its neighbor.
    key_path.write_text(old_text.replace(f" {address} ", f" {fleet.addresses['radio-b']} "))
    failure_count = fleet.get_status("east")["counters"]["authentication_failure_count"]
    fleet.start_daemon("radio-a")
    wait_until(lambda: address not in fleet.fetch_report_ages_ms("east"), "its report is stale")
    assert fleet.get_status("east")["counters"]["authentication_failure_count"] > failure_count
    assert fleet.list_conditions("radio-a") == {"no_response"}
    assert fleet.addresses["radio-b"] in fleet.fetch_report_ages_ms("east")
    assert fleet.count_holdovers("radio-b") == 0


def test_directory_from_before_a_revocation_changes_no_daemon(fleet):
    directory = fleet.directory / "plan"
    fleet.apply_plan()
    shutil.copytree(directory, fleet.directory / "backup")
    fleet.run_plan(PARENTS, "--revoke-keys", "radio-a")
    fleet.apply_plan()
    shutil.copytree(fleet.directory / "backup", directory, dirs_exist_ok=True)
    result = run_command(SYNCTREE_FLEET, "apply", directory, "--command=false", expected_status=2)
    assert "lacks a revocation that is installed on east, west" in result.stderr
