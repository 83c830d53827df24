"""A network namespace for clients, with a TCP proxy to each node of a cluster with --workers=1."""

import asyncio
import contextlib
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

from tests.support.cluster import Cluster
from tests.support.network import enter_network_namespace

T = TypeVar("T")


class ClientNetwork:
    """The proxy loses and reorders nothing. Its settings may change at any time."""

    def __init__(self, cluster: Cluster) -> None:
        self._ports = {
            node.name: int(node.address.rpartition(":")[2])
            for node in cluster.list_nodes()
            if node.role != "etcd"
        }
        self.round_trip_seconds = dict.fromkeys(self._ports, 0.0)  # By node name.
        self.download_bytes_per_second = float("inf")  # Of all connections together.
        self._link_free_time = 0.0
        self._is_stopped = False
        self._tasks: set[object] = set()  # The event loop has only weak references.

    def __enter__(self) -> "ClientNetwork":
        with contextlib.ExitStack() as stack:
            self._executor = stack.enter_context(ThreadPoolExecutor(1))
            namespace = enter_network_namespace()
            self.call_function(namespace.__enter__)
            stack.callback(lambda: self.call_function(namespace.__exit__, None, None, None))
            listeners = {
                name: self.call_function(socket.create_server, ("127.0.0.1", port))
                for name, port in self._ports.items()
            }
            thread = threading.Thread(target=asyncio.run, args=[self._serve_nodes(listeners)])
            thread.start()
            stack.callback(thread.join)
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_exception: object) -> None:
        self._is_stopped = True
        self._stack.close()

    def call_function(self, function: Callable[..., T], *arguments: Any) -> T:
        """The sockets and processes that function creates are in the clients' namespace."""
        return self._executor.submit(function, *arguments).result()

    def set_round_trip(self, seconds: float) -> None:
        self.round_trip_seconds = dict.fromkeys(self._ports, seconds)

    async def _serve_nodes(self, listeners: dict[str, socket.socket]) -> None:
        servers = [
            await asyncio.start_server(partial(self._serve_connection, name), sock=listener)
            for name, listener in listeners.items()
        ]
        while not self._is_stopped:
            await asyncio.sleep(0.05)
        for server in servers:
            server.close()

    async def _serve_connection(
        self, name: str, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
    ) -> None:
        self._tasks.add(asyncio.current_task())
        with contextlib.suppress(OSError, asyncio.CancelledError):
            reader, writer = await asyncio.open_connection("127.0.0.1", self._ports[name])
            await asyncio.gather(
                self._forward_bytes(name, client_reader, writer, is_download=False),
                self._forward_bytes(name, reader, client_writer, is_download=True),
            )
        client_writer.close()
        self._tasks.discard(asyncio.current_task())

    async def _occupy_link(self, byte_count: int) -> None:
        start_time = max(self._link_free_time, time.monotonic() - 0.01)
        self._link_free_time = start_time + byte_count / self.download_bytes_per_second
        await asyncio.sleep(self._link_free_time - time.monotonic())

    async def _forward_bytes(
        self,
        name: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        is_download: bool,
    ) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(256)

        async def receive_bytes() -> None:
            with contextlib.suppress(OSError):
                while content := await reader.read(16384):
                    if is_download:
                        await self._occupy_link(len(content))
                    await queue.put((time.monotonic(), content))
            await queue.put((time.monotonic(), b""))

        receiver = asyncio.create_task(receive_bytes())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                receive_time, content = await queue.get()
                send_time = receive_time + self.round_trip_seconds[name] / 2
                await asyncio.sleep(send_time - time.monotonic())
                if not content:
                    break
                writer.write(content)
                await writer.drain()
        receiver.cancel()
