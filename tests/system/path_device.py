"""A device on the path between one client and its parent, which delays and edits their messages."""

import asyncio
import struct
import threading
from typing import Any, Callable, Mapping

from harness import EVENT_PORT, GENERAL_PORT, Daemon, allocate_address
from ptp_messages import DELAY_REQ, FOLLOW_UP, SYNC, get_message_type, update_message_length

# The device forwards in Python, which adds up to milliseconds to the round trip.
DEVICE_PHASE_BUDGET_NS = 5_000_000
FLAGS_OFFSET, TWO_STEP_FLAG, CORRECTION_OFFSET = 6, 0x02, 8
SEQUENCE_ID, TIMESTAMP = slice(30, 32), slice(34, 44)
EXTENSION_TLV_PREFIX = bytes.fromhex("025354 01 00")


def add_correction(message: bytearray, correction_ns: int) -> None:
    (scaled_ns,) = struct.unpack_from("!q", message, CORRECTION_OFFSET)
    struct.pack_into("!q", message, CORRECTION_OFFSET, scaled_ns + (correction_ns << 16))


def hide_extension(message: bytearray) -> bytearray:
    """Makes each end treat the other as a third party."""
    return message.replace(EXTENSION_TLV_PREFIX, bytes(5))


class PathDevice(asyncio.DatagramProtocol):
    """Replaces `parent` in the configuration of `client`.

    `delays_ns` and `corrections_ns` map a message type to its residence time, and to the value
    that is added to its correctionField. `message_filter` returns each message, edited or not, or
    None to drop it.
    """

    def __init__(
        self,
        parent: Daemon,
        client: Daemon,
        delays_ns: Mapping[int, int] = {},
        corrections_ns: Mapping[int, int] = {},
        message_filter: Callable[[bytearray], bytearray | None] = bytearray,
    ) -> None:
        self.message_filter = message_filter
        self.forwarded_messages: list[tuple[str, bytes]] = []
        self.delays_ns, self.corrections_ns = delays_ns, corrections_ns
        self.destinations = {parent.address: client.address, client.address: parent.address}
        self.address = client.config["parent"][0]["address"] = allocate_address()
        client.config["phase_budget_ns"] = DEVICE_PHASE_BUDGET_NS
        self.loop = asyncio.new_event_loop()
        self.thread = threading.Thread(target=self.loop.run_forever)
        self.transports: dict[int, asyncio.DatagramTransport] = {}

    def __enter__(self) -> "PathDevice":
        for port in (EVENT_PORT, GENERAL_PORT):
            endpoint = self.loop.create_datagram_endpoint(lambda: self, (self.address, port))
            self.transports[port], _ = self.loop.run_until_complete(endpoint)
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        for transport in self.transports.values():
            self.loop.call_soon_threadsafe(transport.close)
        self.loop.call_soon_threadsafe(self.loop.call_soon, self.loop.stop)
        self.thread.join()
        self.loop.close()

    def get_forwarded_messages(self, receiver: Daemon) -> list[bytes]:
        return [data for address, data in self.forwarded_messages if address == receiver.address]

    def inject_message(self, message: bytes, receiver: Daemon) -> None:
        self.loop.call_soon_threadsafe(self.send_message, message, receiver.address)

    def datagram_received(self, data: bytes, source: tuple[Any, ...]) -> None:
        if message := self.message_filter(bytearray(data)):
            self.handle_message(message, self.destinations[source[0]])

    def handle_message(self, message: bytearray, destination: str) -> None:
        message_type = get_message_type(message)
        add_correction(message, self.corrections_ns.get(message_type, 0))
        delay_s = self.delays_ns.get(message_type, 0) / 1e9
        self.loop.call_later(delay_s, self.send_message, message, destination)

    def send_message(self, message: bytearray, destination: str) -> None:
        port = EVENT_PORT if get_message_type(message) in (SYNC, DELAY_REQ) else GENERAL_PORT
        self.transports[port].sendto(message, (destination, port))
        self.forwarded_messages.append((destination, bytes(message)))


class OneStepConverter(PathDevice):
    """Makes the parent a third party, and moves each Follow_Up's timestamp into its Sync."""

    sync = bytearray()

    def handle_message(self, message: bytearray, destination: str) -> None:
        if get_message_type(message) == SYNC:
            self.sync = message
        elif get_message_type(message) != FOLLOW_UP:
            self.send_message(hide_extension(message), destination)
        elif self.sync[SEQUENCE_ID] == message[SEQUENCE_ID]:
            self.sync[FLAGS_OFFSET] &= ~TWO_STEP_FLAG
            self.sync[TIMESTAMP] = message[TIMESTAMP]
            self.send_message(self.sync, destination)


class TwoStepConverter(PathDevice):
    """Adds a Follow_Up to each one-step Sync, as a two-step transparent clock does."""

    def handle_message(self, message: bytearray, destination: str) -> None:
        if get_message_type(message) == SYNC and not message[FLAGS_OFFSET] & TWO_STEP_FLAG:
            follow_up = update_message_length(bytes([FOLLOW_UP]) + message[1 : TIMESTAMP.stop])
            super().handle_message(follow_up, destination)
            message[FLAGS_OFFSET] |= TWO_STEP_FLAG
        super().handle_message(message, destination)
