"""A GNSS receiver on a pseudo-terminal, whose pulses a mock PHC stamps."""

import functools
import operator
import os
import struct
import threading
import time
import tty
from pathlib import Path

from harness import UTC_OFFSET_S

# The mock kernel's /dev/ptp0 is this far ahead of CLOCK_REALTIME.
PHC_OFFSET_S = 0.4


def format_sentence(body: str) -> bytes:
    return f"${body}*{functools.reduce(operator.xor, body.encode()):02X}\r\n".encode()


class GnssReceiver:
    """Its TAI is the time of the mock kernel's /dev/ptp0, less `phc_error_ns`."""

    def __init__(self, directory: Path) -> None:
        self.has_fix = True
        self.sends_fix_details = False
        self.delay_s = 0.2
        self.event_delay_s = 0.0  # If positive, the pulse event follows the sentences by this time.
        self.sentence_error_s = 0
        self.phc_error_ns = 7
        self.phc_offset_s = PHC_OFFSET_S
        self.leap_tai_s = float("inf")  # The start of an inserted second.
        self.fifo_path = directory / "pulses"
        os.mkfifo(self.fifo_path)
        self.fifo = os.open(self.fifo_path, os.O_RDWR)
        self.controller, self.terminal = os.openpty()
        tty.setraw(self.terminal)
        self.device_path = os.ttyname(self.terminal)
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.send_reports)
        self.thread.start()

    def send_reports(self) -> None:
        while not self.stop_event.wait(1 - (time.time() + self.phc_offset_s) % 1):
            tai_s = round(time.time() + self.phc_offset_s)
            utc_offset_s = UTC_OFFSET_S + (tai_s > self.leap_tai_s)
            utc = time.gmtime(tai_s - utc_offset_s + self.sentence_error_s)
            event = struct.pack("qI20x", tai_s, self.phc_error_ns)  # struct ptp_extts_event
            event_delay_s = self.event_delay_s
            if not event_delay_s:
                os.write(self.fifo, event)
            time.sleep(self.delay_s)  # A receiver names each second after its pulse.
            self.send_sentences(utc)
            if event_delay_s:
                time.sleep(event_delay_s)
                os.write(self.fifo, event)

    def send_sentences(self, utc: time.struct_time) -> None:
        status = "A" if self.has_fix else "V"
        body = f"GPRMC,%H%M%S.00,{status},4807.038,N,01131.000,E,0.0,0.0,%d%m%y,,"
        os.write(self.controller, format_sentence(time.strftime(body, utc)))
        # ts2phc 3.1.1 discards the sentence that follows an RMC.
        os.write(self.controller, format_sentence("GPVTG,0.0,T,,M,0.0,N,0.0,K"))
        if self.sends_fix_details:
            body = "GPGGA,%H%M%S.00,4807.038,N,01131.000,E,1,05,1.0,50.0,M,2.0,M,,"
            for text in (time.strftime(body, utc), "GPGSA,A,3,1,2,3,4,5,,,,,,,,2.0,1.0,1.7"):
                os.write(self.controller, format_sentence(text))

    def stop_reports(self) -> None:
        self.stop_event.set()
        self.thread.join()

    def close(self) -> None:
        self.stop_reports()
        for descriptor in (self.fifo, self.controller, self.terminal):
            os.close(descriptor)
