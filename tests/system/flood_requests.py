"""Sends oversized copies of the next IPv4 Delay_Req that leaves an interface, from its port."""

import socket
import struct
import sys
import time

ETH_P_ALL, IP_OFFSET, UDP_OFFSET, PAYLOAD_OFFSET = 3, 14, 34, 42
PAYLOAD_SIZE, BURST_COUNT, BURST_INTERVAL_S = 1000, 4, 0.001


def capture_request(interface: str, event_port: int) -> bytes:
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)) as listener:
        listener.bind((interface, 0))
        while True:
            frame, (_, _, packet_type, _, _) = listener.recvfrom(2000)
            is_event = frame[UDP_OFFSET + 2 : UDP_OFFSET + 4] == event_port.to_bytes(2, "big")
            if packet_type == socket.PACKET_OUTGOING and is_event:
                return frame


def send_copies(frame: bytes, duration_s: float) -> None:
    destination = socket.inet_ntoa(frame[IP_OFFSET + 16 : UDP_OFFSET])
    header = frame[UDP_OFFSET : UDP_OFFSET + 4] + struct.pack("!HH", 8 + PAYLOAD_SIZE, 0)
    datagram = header + frame[PAYLOAD_OFFSET:].ljust(PAYLOAD_SIZE, b"\0")
    deadline = time.monotonic() + duration_s
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as sender:
        while time.monotonic() < deadline:
            for _ in range(BURST_COUNT):
                sender.sendto(datagram, (destination, 0))
            time.sleep(BURST_INTERVAL_S)


if __name__ == "__main__":
    send_copies(capture_request(sys.argv[1], int(sys.argv[2])), float(sys.argv[3]))
