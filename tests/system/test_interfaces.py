"""Bonds, several interfaces and several addresses, on the kernel's own network stack."""

import subprocess

import pytest

from harness import SYNCTREED, allocate_address, run_command, wait_until
from mock_kernel import MockKernel
from veth_host import VethHost


class Site:
    """A network namespace, with a veth pair to each of its neighbours."""

    def __init__(self, network):
        self.network = network
        self.pid, self.prefix = network.create_namespace("unshare", "--map-root-user")
        self.kernel = MockKernel(network.directory)
        self.daemon_command = [*self.prefix, *self.kernel.command_prefix, SYNCTREED]

    def start_neighbour(self, daemon, interface, address_prefix):
        """The site's address ends in 1, and the neighbour's in 2."""
        transport = "UDPv6" if ":" in address_prefix else "UDPv4"
        pid, prefix = self.network.create_namespace(*self.prefix, "unshare")
        VethHost(self.pid, self.prefix, interface, address_prefix + "1", transport).connect_to(
            VethHost(pid, prefix, "eth0", address_prefix + "2", transport)
        )
        daemon.config["network"].update(address=address_prefix + "2", interface="eth0")
        for parent in daemon.config.get("parent", []):
            parent["address"] = address_prefix + "1"
        allow_all_clients(daemon)
        return daemon.start([*prefix, SYNCTREED])


def allow_all_clients(daemon):
    if "server" in daemon.config:
        daemon.config["server"]["allowed_networks"] = ["0.0.0.0/0", "::/0"]


@pytest.fixture
def site(network):
    return Site(network)


def test_radio_follows_the_phc_of_a_bonds_active_port(site, grandmaster, radio):
    site.start_neighbour(grandmaster, "bond0", "192.0.2.")
    radio.config["network"].update(address="::", interface="bond0", timestamping="hardware")
    radio.config["parent"][0]["address"] = "192.0.2.2"
    radio.start(site.daemon_command).wait_for_status(state="locked")
    assert b"/dev/ptp0" in radio.page_path.read_bytes()

    site.kernel.set_state(active_phc_index=1)
    wait_until(lambda: radio.read_events("phc_changed"), "the radio notices the failover")
    radio.wait_for_status(state="locked")
    assert b"/dev/ptp1" in radio.page_path.read_bytes()


@pytest.mark.parametrize("subnets", [("192.0.2.", "198.51.100."), ("fd00::", "fd01::")])
def test_parent_and_client_use_different_interfaces_of_one_phc(site, network, grandmaster, subnets):
    relay = network.add_daemon("relay", "relay", [grandmaster])
    radio = network.add_daemon("radio", "radio", [relay])
    outsider = network.add_daemon("outsider", "radio", [relay])
    site.start_neighbour(grandmaster, "uplink0", subnets[0])
    site.start_neighbour(radio, "access0", subnets[1])
    site.start_neighbour(outsider, "other1", "203.0.113.")
    relay.config["network"].update(
        address="::", interface="access0", extra_interfaces=["uplink0"], timestamping="hardware"
    )
    relay.config["parent"][0].update(address=subnets[0] + "2", interface="uplink0")
    allow_all_clients(relay)
    relay.start(site.daemon_command)
    radio.wait_for_status(state="locked")
    assert len(relay.query_json("clients")) == 1


def test_interfaces_with_different_phcs_are_refused(site, radio):
    run_command(*site.prefix, *"ip link add name port0 type veth peer name port1".split())
    radio.config["network"].update(
        interface="port0", extra_interfaces=["port1"], timestamping="hardware"
    )
    radio.write_config()
    result = run_command(*site.daemon_command, "--config", radio.config_path, expected_status=1)
    assert "'port0' has /dev/ptp0 and 'port1' has /dev/ptp1" in result.stderr


def test_link_local_clients_with_one_address_on_two_links(site, network, grandmaster):
    radios = [network.add_daemon(f"radio{index}", "radio", [grandmaster]) for index in range(2)]
    for radio in radios:
        site.start_neighbour(radio, radio.name, "fe80::")
    grandmaster.config["network"]["address"] = "::"
    allow_all_clients(grandmaster)
    grandmaster.start([*site.prefix, SYNCTREED])
    for radio in radios:
        radio.wait_for_status(state="locked")
    assert len(grandmaster.query_json("clients")) == 2


@pytest.mark.parametrize("has_extra_interface", [False, True])
def test_parent_is_used_again_after_its_interface_is_recreated(
    site, grandmaster, radio, has_extra_interface
):
    run_command(*site.prefix, *"ip link add name port0 type veth peer name port1".split())
    run_command(*site.prefix, *"ip link add name spare0 type veth peer name spare1".split())
    site.start_neighbour(grandmaster, "uplink0", "192.0.2.")
    radio.config["network"]["address"] = "::"
    if has_extra_interface:
        radio.config["network"].update(
            interface="port0", extra_interfaces=["uplink0", "spare0"], timestamping="hardware"
        )
    parent = radio.config["parent"][0]
    parent["address"] = "192.0.2.2"
    radio.config["parent"].append(
        {**parent, "name": "standby", "address": "192.0.2.3", "interface": "spare0"}
    )
    radio.start(site.daemon_command)
    parent["interface"] = "uplink0"
    radio.write_config()
    radio.run_ctl("reload")
    radio.wait_for_status(state="locked")
    grandmaster.stop()
    for name in ("spare0", "uplink0"):
        run_command(*site.prefix, "ip", "link", "delete", name)
    radio.wait_for_status(state="holdover")
    site.start_neighbour(grandmaster, "uplink0", "192.0.2.")
    radio.wait_for_status(state="locked")


def test_daemon_continues_when_the_interface_of_a_standby_is_recreated(site, grandmaster, radio):
    create_link = [*site.prefix, *"ip link add name port0 type veth peer name port1".split()]
    run_command(*create_link)
    site.start_neighbour(grandmaster, "uplink0", "192.0.2.")
    radio.config["network"]["address"] = "::"
    active_parent = radio.config["parent"][0]
    active_parent["address"] = "192.0.2.2"
    radio.config["parent"].append(
        {**active_parent, "name": "standby", "address": "192.0.2.3", "interface": "port0"}
    )
    radio.start([*site.prefix, SYNCTREED]).wait_for_status(state="locked")
    run_command(*site.prefix, *"ip link delete port0".split())
    run_command(*create_link)
    with pytest.raises(subprocess.TimeoutExpired):
        radio.process.wait(timeout=30)


@pytest.mark.parametrize("address, short_exchange", [("::", False), ("0.0.0.0", True)])
def test_replies_leave_from_the_requested_address(
    network, grandmaster, radio, address, short_exchange
):
    command = [*network.create_loopback_namespace(), SYNCTREED]
    grandmaster.config["network"].update(address=address, port=11319)
    radio.config["parent"][0].update(
        address=allocate_address(), port=11319, short_exchange=short_exchange
    )
    grandmaster.start(command)
    radio.start(command).wait_for_status(state="locked")
    assert grandmaster.get_counter("send_failure_count") == 0
