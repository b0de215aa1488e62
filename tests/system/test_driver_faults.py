"""A driver changes the PHC, or its timestamping, without telling the daemon."""

import contextlib
import json
import select
import re
import signal
import socket
import struct
import time

import pytest

from harness import EVENT_PORT, SYNCTREED, allocate_address, run_command, wait_until
from mock_kernel import MockKernel
from page_sections import compute_section_offset
from ptp_messages import (
    ANNOUNCE,
    DELAY_REQ,
    DELAY_RESP,
    TIMESTAMP_SECONDS,
    encode_grant_request,
    get_message_type,
    update_message_length,
)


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


def read_oscillator_epochs(daemon):
    """Returns the epochs in the CBOR checkpoints of the daemon's page file."""
    # The stored samples have a parent's epoch under the same key, but not after `page_epoch`.
    pattern = rb"(?s)page_epoch\x1b.{8}\x78\x10oscillator_epoch\x1b(.{8})"
    return set(re.findall(pattern, daemon.page_path.read_bytes()))


def test_restart_before_the_first_lock_starts_an_oscillator_epoch(network, kernel, grandmaster):
    """A process that dies inside its first step has not told its link-only clients of it."""
    relay = network.add_daemon("relay", "relay", [grandmaster])
    start_on_phc(kernel, relay, steer_phc=True, phc_keeps_adjustment=True)
    epochs = wait_until(lambda: read_oscillator_epochs(relay), "the checkpoint is stored")
    relay.stop(signal.SIGKILL)
    start_on_phc(kernel, relay, steer_phc=True, phc_keeps_adjustment=True)
    wait_until(lambda: read_oscillator_epochs(relay) - epochs, "the checkpoint has a new epoch")


def test_reset_clock_ends_a_long_wait_after_a_reset(kernel, grandmaster, relay):
    start_on_phc(kernel, relay).wait_for_status(state="locked")
    grandmaster.stop()
    kernel.driver.phc_offset_ns = 10**9
    relay.wait_for_events("oscillator_reset")
    relay.stop()
    with relay.page_path.open("r+b") as file:
        file.truncate(compute_section_offset("lost_time"))
        file.seek(4096 - 8)  # The page ends with the bound of the lost clock.
        file.write(struct.pack("d", 1e9))
    grandmaster.start()
    start_on_phc(kernel, relay)
    time.sleep(28)
    wait_until(lambda: "lock_delayed" in relay.get_status()["alarms"], "the alarm is raised")
    relay.run_ctl("reset-clock")
    assert "lock_delayed" not in relay.wait_for_status(state="locked")["alarms"]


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


@pytest.mark.parametrize(
    "correction", [{"phc_resolution_ppb": 500}, {"phc_keeps_adjustment": False}], ids=str
)
def test_corrected_driver_declaration_revokes(kernel, grandmaster, relay, correction):
    kernel.driver.phc_offset_ns = -time.time_ns()
    settings = {"steer_phc": True, "phc_keeps_adjustment": True, "phc_resolution_ppb": 1}
    start_on_phc(kernel, relay, **settings).wait_for_status(state="locked")
    relay.wait_for_exchanges(48)
    relay.stop()
    grandmaster.stop()

    def read_revocation_time_ms():
        state = json.loads((relay.directory / "clock.state").read_text())
        return state["edits"]["revocation_time_ms"]

    def run_until_first_decision(**output):
        change_count = len(relay.read_state_changes())
        start_on_phc(kernel, relay, **output)
        wait_until(lambda: relay.read_state_changes()[change_count:] == ["holdover"], "a decision")
        relay.stop()

    run_until_first_decision(**settings)
    assert read_revocation_time_ms() == 0
    run_until_first_decision(**settings | correction)
    assert read_revocation_time_ms() > 0
    grandmaster.start()
    start_on_phc(kernel, relay, **settings | correction).wait_for_status(state="locked")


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


def test_link_change_that_the_interface_flags_omit_counts_as_a_jump(network, kernel, relay):
    sysfs_directory = network.directory / "net"
    (sysfs_directory / "port0/device").mkdir(parents=True)  # It has the PHC of the interface.
    counter_path = sysfs_directory / "port0/carrier_changes"
    counter_path.write_text("100")
    script = 'mount --bind "$0" /sys/class/net && exec "$@"'
    kernel.command_prefix[:0] = ["unshare", "-rm", "sh", "-c", script, str(sysfs_directory)]
    start_on_phc(kernel, relay, steer_phc=True).wait_for_status(state="locked")

    def read_oscillator_epoch():
        return max(struct.unpack(">Q", word)[0] for word in read_oscillator_epochs(relay))

    def change_link_and_count_jumps():
        counter_path.write_text(str(int(counter_path.read_text()) + 1))
        return (read_oscillator_epoch() - first_epoch) % 2**32

    first_epoch = read_oscillator_epoch()
    # A preempted adjustment also counts as a jump, but not this often.
    wait_until(lambda: change_link_and_count_jumps() >= 30, "each link change is covered")
    relay.wait_for_exchanges(2)
    relay.wait_for_status(state="locked")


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


def test_workers_send_no_grant_or_announce_after_a_phc_reset(network, kernel, relay):
    start_workers_alone(network, kernel, relay)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(16)]

        def request_announces(new_clients):
            for client in new_clients:
                client.bind((address := allocate_address(), EVENT_PORT + 1))
                request = encode_grant_request(address, ANNOUNCE, 300)
                client.sendto(request, (relay.address, EVENT_PORT + 1))

        def receive_message_types():
            ready = select.select(clients, [], [], 0.5)[0]
            return [get_message_type(client.recv(2048)) for client in ready]

        try:
            request_announces(clients[:8])
            wait_until(lambda: ANNOUNCE in receive_message_types(), "a worker announces")
            kernel.driver.phc_offset_ns = 10**8
            wait_until(lambda: not receive_message_types(), "the workers stop announcing")
            request_announces(clients[8:])
            assert receive_message_types() == []
        finally:
            kernel.driver.blocks_main_thread = False
        wait_until(lambda: ANNOUNCE in receive_message_types(), "the relay announces again")


@pytest.fixture
def request_times(relay):
    """Eight standard clients ask `relay` once. Returns the seconds of each Delay_Resp."""
    with contextlib.ExitStack() as stack:
        clients = [
            [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2)]
            for _ in range(8)
        ]
        for event_socket, general_socket in clients:
            address = allocate_address()
            event_socket.bind((address, EVENT_PORT))
            general_socket.bind((address, EVENT_PORT + 1))
        sequence_ids = iter(range(1, 1 << 16))

        def exchange_messages():
            for event_socket, general_socket in clients:
                message = bytearray(
                    encode_grant_request(event_socket.getsockname()[0], DELAY_RESP, 60)
                )
                message[30:32] = next(sequence_ids).to_bytes(2, "big")
                general_socket.sendto(message, (relay.address, EVENT_PORT + 1))
                delay_request = bytes([DELAY_REQ]) + message[1:34] + bytes(10)
                event_socket.sendto(
                    update_message_length(delay_request), (relay.address, EVENT_PORT)
                )
            replies = []
            while ready := select.select([client[1] for client in clients], [], [], 0.2)[0]:
                replies += [receiver.recv(2048) for receiver in ready]
            return [
                int.from_bytes(reply[TIMESTAMP_SECONDS], "big")
                for reply in replies
                if get_message_type(reply) == DELAY_RESP
            ]

        yield exchange_messages


@pytest.mark.parametrize("worker_count", [1, 4])
def test_reset_during_a_poll_gives_no_wrong_timestamp(kernel, relay, request_times, worker_count):
    relay.config["server"]["worker_count"] = worker_count
    start_on_phc(kernel, relay).wait_for_status(state="locked")
    times_s = wait_until(request_times, "the relay answers")
    kernel.driver.next_phc_offset_ns = -1000 * 10**9
    times_s += wait_until(request_times, "the relay answers again")
    relay.wait_for_events("oscillator_reset")
    assert max(times_s) - min(times_s) < 500


def test_worker_that_pauses_through_a_reset_sends_no_old_timestamp(kernel, relay, request_times):
    relay.config["server"]["worker_count"] = 4
    start_on_phc(kernel, relay).wait_for_status(state="locked")
    times_s = wait_until(request_times, "the relay answers")
    kernel.driver.blocks_workers = True
    time.sleep(0.2)
    request_times()
    kernel.driver.phc_offset_start_ns = time.time_ns()
    kernel.driver.phc_offset_ns = 1000 * 10**9
    relay.wait_for_events("oscillator_reset")
    relay.wait_for_status(state="locked", serving=True)
    kernel.driver.blocks_workers = False
    times_s += wait_until(request_times, "the relay answers again")
    assert max(times_s) - min(times_s) < 500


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
