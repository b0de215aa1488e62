"""A driver changes the PHC, or its timestamping, without telling the daemon."""

import signal
import time

import pytest

from harness import SYNCTREED, run_command, wait_until
from mock_kernel import MockKernel


@pytest.fixture
def kernel(network):
    return MockKernel(network.directory)


@pytest.fixture
def relay(network, grandmaster):
    return network.add_daemon("relay", "relay", [grandmaster.start()])


def start_on_phc(kernel, daemon, **output):
    daemon.config["network"].update(interface="lo", timestamping="hardware")
    daemon.config["output"] = output
    return daemon.start([*kernel.command_prefix, SYNCTREED])


def test_leftover_adjustment_is_cleared_in_a_new_epoch(kernel, grandmaster, relay):
    start_on_phc(kernel, relay).wait_for_status(state="locked")
    relay.stop()
    grandmaster.stop()
    kernel.driver.frequency = 20 << 16
    assert start_on_phc(kernel, relay).get_status()["state"] == "free-running"
    assert kernel.driver.frequency == 0
    grandmaster.start()
    relay.wait_for_status(state="locked")


@pytest.mark.parametrize("rate_hz", [16, 2])
def test_timestamping_that_is_only_reported_as_on_is_enabled(kernel, relay, rate_hz):
    relay.config["rate_hz"] = rate_hz
    start_on_phc(kernel, relay).wait_for_status(state="locked")
    kernel.driver.has_lost_timestamping = True
    wait_until(lambda: not kernel.driver.has_lost_timestamping, "the daemon repeats its request")
    relay.wait_for_events("timestamps_missing")
    relay.wait_for_exchanges(2)


def test_lost_transmit_timestamping_is_enabled(kernel, relay):
    start_on_phc(kernel, relay).wait_for_status(state="locked")
    kernel.driver.keeps_receive_timestamping = True
    kernel.driver.has_lost_timestamping = True
    wait_until(lambda: not kernel.driver.has_lost_timestamping, "the daemon repeats its request")
    relay.wait_for_exchanges(2)


def test_timestamping_request_is_not_repeated_without_received_messages(kernel, grandmaster, relay):
    start_on_phc(kernel, relay).wait_for_status(state="locked")
    grandmaster.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    kernel.driver.has_lost_timestamping = True
    relay.wait_for_events("timestamps_missing")
    time.sleep(4.5)  # Two more checks of the counters.
    has_repeated_request = not kernel.driver.has_lost_timestamping
    grandmaster.send_signal(signal.SIGCONT)
    assert not has_repeated_request
    wait_until(lambda: not kernel.driver.has_lost_timestamping, "the daemon repeats its request")
    relay.wait_for_exchanges(2)


def test_relay_serves_after_its_steered_phc_restarts_at_zero(network, kernel, relay):
    radio = network.add_daemon("radio", "radio", [relay])
    kernel.driver.phc_offset_ns = -time.time_ns()
    start_on_phc(kernel, relay, steer_phc=True).wait_for_status(state="locked")
    kernel.driver.phc_offset_ns = -time.time_ns()
    relay.wait_for_events("oscillator_reset")
    radio.start().wait_for_status(state="locked")
    assert radio.get_counter("malformed_count") == 0


def test_unknown_driver_names_the_settings_that_open_the_transmit_gate(kernel, relay):
    (event,) = start_on_phc(kernel, relay, steer_phc=True).wait_for_events(
        "phc_frequency_bound_wide"
    )
    settings = {"phc_keeps_adjustment": True, "phc_resolution_ppb": 1}
    assert all(key in event["cause"] for key in settings)
    relay.stop()
    start_on_phc(kernel, relay, steer_phc=True, **settings).stop()
    assert len(relay.read_events("phc_frequency_bound_wide")) == 1


def test_steered_restart_with_a_finer_resolution_keeps_its_bound(kernel, grandmaster, relay):
    kernel.driver.phc_offset_ns = -time.time_ns()
    start_on_phc(kernel, relay, steer_phc=True).wait_for_status(state="locked")
    relay.wait_for_exchanges(48)
    relay.stop()
    grandmaster.stop()
    start_on_phc(kernel, relay, steer_phc=True, phc_resolution_ppb=1)
    time.sleep(1)
    assert relay.wait_for_status(state="holdover")["bound_ns"] < 1e8


def start_workers_alone(network, kernel, relay, **output):
    """Returns the radios of `relay`, whose main thread is blocked."""
    relay.config["server"]["worker_count"] = 4
    start_on_phc(kernel, relay, **output)
    radios = [network.add_daemon(f"radio{index}", "radio", [relay]).start() for index in range(8)]
    for radio in radios:
        radio.wait_for_status(state="locked")
    kernel.driver.blocks_main_thread = True
    wait_until(lambda: kernel.driver.is_main_thread_blocked, "only the workers run")
    return radios


def test_workers_send_no_timestamp_after_a_link_change_that_the_node_has_not_seen(
    network, kernel, relay
):
    radios = start_workers_alone(network, kernel, relay, steer_phc=True)
    kernel.driver.has_lost_carrier = True
    counts = [radio.get_counter("exchange_count") for radio in radios]
    time.sleep(0.7)
    for radio, count in zip(radios, counts):
        assert radio.get_counter("exchange_count") <= count + 3, "only earlier replies may count"
    kernel.driver.blocks_main_thread = False
    for radio in radios:
        radio.wait_for_exchanges()


def test_workers_send_no_timestamp_of_a_reset_phc(network, kernel, relay):
    radios = start_workers_alone(network, kernel, relay)
    # The radios pause, so that no request is in progress at the instant of the reset.
    for offset_ns, signal_number in [(0, signal.SIGSTOP), (10**8, signal.SIGCONT)]:
        kernel.driver.phc_offset_ns = offset_ns
        time.sleep(0.3)
        for radio in radios:
            radio.send_signal(signal_number)
        time.sleep(0.3)
    sources = [radio.query_json("sources")[0] for radio in radios]
    kernel.driver.blocks_main_thread = False
    assert not any(source["falseticker_reason"] for source in sources)
    relay.wait_for_events("oscillator_reset")
    for radio in radios:
        radio.wait_for_exchanges(1)


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
def test_one_way_failure_does_not_repeat_the_timestamping_request(
    network, kernel, grandmaster, hosts
):
    server, client = hosts
    grandmaster.address = grandmaster.config["network"]["address"] = client.address
    relay = network.add_daemon("relay", "relay", [grandmaster])
    relay.address = relay.config["network"]["address"] = server.address
    relay.config["network"].update(interface=server.interface, timestamping="hardware")
    radio = network.add_daemon("radio", "radio", [relay])
    radio.config["network"]["address"] = "192.0.2.3"
    run_command(
        *client.command_prefix, "ip", "address", "add", "192.0.2.3/24", "dev", client.interface
    )
    for daemon in (grandmaster, relay):
        daemon.config["server"]["allowed_networks"] = ["192.0.2.0/24"]
    mac_address = "02:00:00:00:00:01"
    run_command(
        *server.command_prefix, "ip", "link", "set", server.interface, "address", mac_address
    )
    neighbor = [server.address, "lladdr", mac_address, "dev", client.interface]
    grandmaster.start([*client.command_prefix, SYNCTREED])
    relay.start([*server.command_prefix, *kernel.command_prefix, SYNCTREED])
    relay.wait_for_status(state="locked")
    radio.start([*client.command_prefix, SYNCTREED]).wait_for_exchanges(2)
    expected_count = kernel.driver.timestamping_request_count
    assert expected_count > 0
    run_command(*client.command_prefix, "ip", "link", "set", client.interface, "arp", "off")
    run_command(*client.command_prefix, "ip", "neigh", "replace", *neighbor)
    run_command(*server.command_prefix, "ip", "neigh", "flush", "dev", server.interface)
    relay.wait_for_events("timestamps_missing")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        assert kernel.driver.timestamping_request_count == expected_count
        time.sleep(0.1)
