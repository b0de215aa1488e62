"""Gives each end of the veth pair its own receive thread, as a NIC's interrupt does."""

import fcntl
import os
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

# Interrupt moderation. A veth ring has 256 slots, which hold 0.5 ms at 500,000 packets a second.
SERVER_POLL_INTERVAL_NS = 150_000
GENERATOR_POLL_INTERVAL_NS = 20_000


def list_napi_threads(interface: str) -> set[int]:
    output = subprocess.run(["pgrep", f"^napi/{interface}"], stdout=subprocess.PIPE).stdout
    return set(map(int, output.split()))


def format_cpu_mask(cpus: Sequence[int]) -> str:
    mask = sum(1 << cpu for cpu in cpus)
    return ",".join(
        f"{mask >> shift & 0xFFFFFFFF:x}" for shift in range(0, max(cpus, default=0) + 1, 32)[::-1]
    )


def configure_receive(
    namespace: list[str], interface: str, interval_ns: int, steering_cpus: Sequence[int]
) -> None:
    """An `interval_ns` of 0 restores the default, where the sender runs the receiver's input."""
    # veth uses NAPI only with GRO, and only for a peer without TSO.
    features, defer_count = ("gro on tso off", 100) if interval_ns else ("gro off tso on", 0)
    script = f"""mount -t sysfs sysfs /sys; cd /sys/class/net/{interface}
        ethtool -K {interface} {features} >/dev/null
        echo {interval_ns} >gro_flush_timeout; echo {defer_count} >napi_defer_hard_irqs
        echo {format_cpu_mask(steering_cpus)} >queues/rx-0/rps_cpus
        {"echo 1 >threaded" if interval_ns else ""}"""
    subprocess.run([*namespace, "unshare", "--mount", "sh", "-ec", script], check=True)


@contextmanager
def start_napi_thread(
    namespace: list[str], interface: str, cpu: int, interval_ns: int, steering_cpus: Sequence[int]
) -> Iterator[int]:
    # The threads of all namespaces have like names, so concurrent benchmarks start them in turn.
    with Path(__file__).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        previous_threads = list_napi_threads(interface)
        configure_receive(namespace, interface, interval_ns, steering_cpus)
        (thread_id,) = list_napi_threads(interface) - previous_threads
    try:
        os.sched_setaffinity(thread_id, {cpu})
        yield thread_id
    finally:
        configure_receive(namespace, interface, 0, [])


@contextmanager
def split_receive_work(
    server_namespace: list[str], server_cpu: int, generator_cpus: Sequence[int]
) -> Iterator[int]:
    """Yield the ID of the thread that runs the server's receive work, on `server_cpu`."""
    generator_cpu, *steering_cpus = generator_cpus
    with (
        start_napi_thread(
            [], "generator", generator_cpu, GENERATOR_POLL_INTERVAL_NS, steering_cpus
        ),
        start_napi_thread(
            server_namespace, "server", server_cpu, SERVER_POLL_INTERVAL_NS, []
        ) as thread_id,
    ):
        # It preempts the server, as a software interrupt does.
        os.sched_setscheduler(thread_id, os.SCHED_FIFO, os.sched_param(1))
        yield thread_id
