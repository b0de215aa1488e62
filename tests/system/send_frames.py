"""Usage: send_frames.py INTERFACE COUNT HEX... sends each frame COUNT times."""

import socket
import sys

with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
    sender.bind((sys.argv[1], 0))
    frames = [bytes.fromhex(text) for text in sys.argv[3:]]
    for frame in frames * int(sys.argv[2]):
        sender.send(frame)
