"""Runs functions in forked processes, which share a large inventory without copying it."""

import functools
import multiprocessing
import multiprocessing.connection
import os
import sys
from collections.abc import Callable, Sequence
from typing import Any, NoReturn, TypeVar

from .files import InputError

# Below this, a further process saves less than it costs.
MIN_NODES_PER_PROCESS = 10_000
MAX_PROCESS_COUNT = 8

Item = TypeVar("Item")
Result = TypeVar("Result")


def send_result(function: Callable[[], Any], pipe: multiprocessing.connection.Connection) -> None:
    try:
        pipe.send((function(), None))
    except (Exception, KeyboardInterrupt) as error:
        pipe.send((None, error))


def run_forked(functions: Sequence[Callable[[], Any]]) -> list[Any]:
    """Returns their results, or raises the first exception, once every process has ended."""
    context, children = multiprocessing.get_context("fork"), []
    try:
        for function in functions:
            reader, writer = context.Pipe(duplex=False)

            def run_child() -> None:
                reader.close()  # If the parent is killed, a write must fail instead of blocking.
                send_result(function, writer)

            process = context.Process(target=run_child)
            process.start()
            writer.close()
            children.append((process, reader))
        replies = [reader.recv() for _, reader in children]
    except EOFError:
        raise InputError("a worker process was killed; the host may lack memory") from None
    finally:
        for process, _ in children:
            process.kill()
            process.join()
    for _, error in replies:
        if error:
            raise error
    return [result for result, _ in replies]


def count_processes(node_count: int) -> int:
    return min(max(1, node_count // MIN_NODES_PER_PROCESS), MAX_PROCESS_COUNT)


def map_shares(function: Callable[[list[Item]], Result], items: list[Item]) -> list[Result]:
    """Calls `function` with consecutive shares of the nodes `items`, each in a forked process."""
    size = max(1, -(-len(items) // count_processes(len(items))))
    shares = [items[index : index + size] for index in range(0, len(items), size)]
    return run_forked([functools.partial(function, share) for share in shares])


def exit_at_once(status: int) -> NoReturn:
    """Skips the destruction of a large plan's objects, which takes seconds."""
    sys.stdout.flush()
    os._exit(status)
