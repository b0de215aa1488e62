"""Starts the third-party servers, each with its fastest known settings."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from network import SERVER_ADDRESS
from processes import Process, set_socket_buffer_sizes, start_process
from testbed import Testbed

SOCKET_BUFFER_SIZE = 8 << 20

PTP4L_CONFIG = """[global]
domainNumber 44
time_stamping software
free_running 1
masterOnly 1
BMCA noop
clockClass 6
unicast_listen 1
hybrid_e2e 1
inhibit_multicast_service 1
tx_timestamp_timeout 100
fault_reset_interval ASAP
use_syslog 0
"""

# The client log holds the transmit timestamps of the interleaved mode.
CHRONY_CONFIG = f"""port 319
bindaddress {SERVER_ADDRESS}
allow 10.0.0.0/8
local stratum 1
clientloglimit 16777216
cmdport 0
bindcmdaddress /
"""

PTP4U_CONFIG = """clockaccuracy: 33
clockclass: 6
draininterval: 30s
maxsubduration: 1h
metricinterval: 1m
minsubinterval: 1ms
utcoffset: 37s
"""


@contextmanager
def start_ptp4l(testbed: Testbed) -> Iterator[Process]:
    config = testbed.directory / "ptp4l.cfg"
    config.write_text(f"{PTP4L_CONFIG}uds_address {testbed.directory}/ptp4l.sock\n")
    command = [*testbed.get_server_prefix(), "ptp4l", "-f", config, "-i", "server", "-mq"]
    with start_process(command, stdout=subprocess.PIPE) as process:
        if not any(b"to MASTER" in line for line in process.stdout or ()):
            raise RuntimeError("ptp4l exited before its port became a server")
        # No peer has an option for this, and net.core.rmem_default is host-wide.
        set_socket_buffer_sizes(process, SOCKET_BUFFER_SIZE)
        yield process


@contextmanager
def start_server(testbed: Testbed, *command: object) -> Iterator[Process]:
    """Run `command` on the server's cores, and wait until it has bound the event port."""
    list_command = [*testbed.server_namespace, "ss", "--no-header", "-ua", "sport = :319"]
    with start_process([*testbed.get_server_prefix(), *command]) as process:
        while not subprocess.check_output(list_command):
            if process.poll() is not None:
                raise RuntimeError(f"{process.args!r} exited with status {process.returncode}")
            time.sleep(0.1)
        set_socket_buffer_sizes(process, SOCKET_BUFFER_SIZE)
        yield process


def start_chronyd(testbed: Testbed) -> AbstractContextManager[Process]:
    config, pid_file = testbed.directory / "chrony.conf", testbed.directory / "chronyd.pid"
    config.write_text(f"{CHRONY_CONFIG}pidfile {pid_file}\n")
    pid_file.unlink(missing_ok=True)
    return start_server(testbed, "chronyd", "-4dx", "-L", 2, "-u", "root", "-f", config)


def start_ptp4u(testbed: Testbed, program: str) -> AbstractContextManager[Process]:
    config = testbed.directory / "ptp4u.yaml"
    config.write_text(PTP4U_CONFIG)
    options = {
        "config": config,
        "iface": "server",
        "ip": SERVER_ADDRESS,
        "domainnumber": 44,
        "timestamptype": "software",
        "workers": testbed.settings.core_count,
        "recvworkers": testbed.settings.core_count,
        "loglevel": "error",
        **{name: testbed.directory / name for name in ("pidfile", "drainfile", "undrainfile")},
    }
    arguments = (f"-{name}={value}" for name, value in options.items())
    return start_server(testbed, "env", "GOGC=800", "chrt", "--batch", 0, program, *arguments)
