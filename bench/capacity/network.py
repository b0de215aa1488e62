"""Two network namespaces joined by veth."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from processes import start_process

GENERATOR_ADDRESS = "10.0.0.1"
SERVER_ADDRESS = "10.0.0.2"
CLIENT_NETWORK = "10.128.0.0/9"
FIRST_CLIENT_ADDRESS = "10.128.0.1"
NAMESPACE_VARIABLE = "SYNCTREE_CAPACITY_NAMESPACE"


def is_host_root() -> bool:
    """Return whether this process is root outside any user namespace, as BPF requires."""
    return os.geteuid() == 0 and Path("/proc/self/uid_map").read_text().split()[2] == "4294967295"


def enter_namespace() -> None:
    """Restart this program in a new network namespace, and a user namespace unless it is root.

    No process in them has CAP_SYS_TIME over the host's clock, or a route to another host.
    """
    if NAMESPACE_VARIABLE in os.environ:
        return
    os.environ[NAMESPACE_VARIABLE] = "1"
    if is_host_root():
        command = ["setpriv", "--bounding-set=-sys_time", "--inh-caps=-sys_time", "unshare"]
    else:
        print(
            "Without root, the relay uses UDP and the split topology is skipped.", file=sys.stderr
        )
        command = ["unshare", "--map-root-user"]
    os.execvp(command[0], [*command, "--net", sys.executable, *sys.argv])


@contextmanager
def create_network() -> Iterator[list[str]]:
    """Yield the command prefix that enters the server's namespace. Call `enter_namespace` first."""
    holder_command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    with start_process(holder_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout is not None
        holder.stdout.readline()
        server_namespace = ["nsenter", f"--target={holder.pid}", "--net"]
        generator_setup = f"""link set lo up
            link add generator type veth peer name server netns {holder.pid}
            address add {GENERATOR_ADDRESS}/24 dev generator
            link set generator address 02:00:00:00:00:01 up
            route add local {CLIENT_NETWORK} dev lo"""
        server_setup = f"""address add {SERVER_ADDRESS}/24 dev server
            link set server address 02:00:00:00:00:02 up
            route add {CLIENT_NETWORK} via {GENERATOR_ADDRESS}"""
        ip_command = ["ip", "-batch", "-"]
        subprocess.run(ip_command, input=generator_setup, text=True, check=True)
        subprocess.run(server_namespace + ip_command, input=server_setup, text=True, check=True)
        yield server_namespace
