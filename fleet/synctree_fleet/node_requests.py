"""Sends HTTP requests to the metrics endpoints of many daemons at once."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

# Below the usual limit of 1,024 open files.
CONNECTION_COUNT = 512
Item = TypeVar("Item")


class ReplyProtocol(asyncio.Protocol):
    def __init__(self, max_size: int) -> None:
        self.reply, self.max_size = bytearray(), max_size
        self.closure: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def data_received(self, data: bytes) -> None:
        self.reply += data
        if len(self.reply) > self.max_size:
            self.reply.clear()
            self.connection_lost(None)

    def connection_lost(self, error: Exception | None) -> None:
        if not self.closure.done():
            self.closure.set_result(None)


async def fetch_body(host: str, port: int, path: str, timeout_s: float, max_size: int) -> bytes:
    """Returns the body of a reply of any status. Raises OSError without a complete reply."""
    async with asyncio.timeout(timeout_s):
        transport, protocol = await asyncio.get_running_loop().create_connection(
            lambda: ReplyProtocol(max_size), host, port
        )
        with contextlib.closing(transport):
            transport.write(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            await protocol.closure
    header, _, body = bytes(protocol.reply).partition(b"\r\n\r\n")
    if b"\r\ncontent-length: %d\r\n" % len(body) not in header.lower() + b"\r\n":
        raise ConnectionError(f"the reply to {path} is incomplete or exceeds {max_size} bytes")
    return body


def run_requests(
    request: Callable[[Item], Awaitable[None]], items: Iterable[Item], duration_s: float = math.inf
) -> None:
    """Calls `request` with each item in order, concurrently, and starts none after `duration_s`."""
    pending_items = list(items)
    queue, deadline_s = iter(pending_items), time.monotonic() + duration_s

    async def run_worker() -> None:
        for item in queue:
            await request(item)
            if time.monotonic() > deadline_s:
                return

    async def run_workers() -> None:
        worker_count = min(len(pending_items), CONNECTION_COUNT)
        await asyncio.gather(*(run_worker() for _ in range(worker_count)))

    asyncio.run(run_workers())
