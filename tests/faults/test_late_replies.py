"""The replies of a log leader become late gradually."""

import asyncio
import contextlib
import subprocess
import threading
import time

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until
from tests.support.network import get_port_range

PROXY_SOURCE_HOST = "127.0.0.9"


class LateReplyProxy:
    """Delays the bytes from target_port by delay_seconds, without limiting their rate."""

    def __init__(self, target_port):
        self.delay_seconds = 0
        self._target_port = target_port
        self._is_listening, self._is_closed = threading.Event(), threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=(self._serve_connections(),))
        self._thread.start()
        self._is_listening.wait()

    def close(self):
        self._is_closed.set()
        self._thread.join()

    async def _serve_connections(self):
        server = await asyncio.start_server(self._handle_connection, "127.0.0.1", 0)
        self.port = server.sockets[0].getsockname()[1]
        self._is_listening.set()
        await asyncio.to_thread(self._is_closed.wait)
        server.close()

    async def _copy_stream(self, reader, writer, is_delayed):
        queue = asyncio.Queue()

        async def write_chunks():
            while item := await queue.get():
                await asyncio.sleep(item[0] - time.monotonic())
                writer.write(item[1])

        with contextlib.closing(writer):
            task = asyncio.create_task(write_chunks())
            with contextlib.suppress(OSError):
                while chunk := await reader.read(1 << 20):
                    queue.put_nowait((time.monotonic() + self.delay_seconds * is_delayed, chunk))
            queue.put_nowait(None)
            await task

    async def _handle_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(
                "127.0.0.1", self._target_port, local_addr=(PROXY_SOURCE_HOST, 0)
            )
            await asyncio.gather(
                self._copy_stream(reader, target_writer, False),
                self._copy_stream(target_reader, writer, True),
            )


def test_late_leader_is_replaced(network, start_cluster, create_client, request):
    cluster = start_cluster("--shard-servers=2", "--controllers=1", "--workers=1")
    proxies = {}
    rules = "add table ip proxy\nadd chain ip proxy output {type nat hook output priority -100;}\n"
    for node in cluster.list_nodes("log-server"):
        port = int(get_port_range(node))
        proxies[node.name] = proxy = LateReplyProxy(port)
        request.addfinalizer(proxy.close)
        rules += f"add rule ip proxy output ip saddr != {PROXY_SOURCE_HOST} tcp dport {port}"
        rules += f" dnat to 127.0.0.1:{proxy.port}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    network.tag_nodes(cluster)  # Restarts the nodes, so that all connections pass a proxy.
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=3600)
    database.append_pages()
    leader_name = cluster.show_database("db")["log"]["leader"]
    for step in range(1, 101):
        proxies[leader_name].delay_seconds = step / 100
        time.sleep(0.05)
    wait_until(lambda: cluster.show_database("db")["log"]["leader"] != leader_name, "a new leader")
    database.append_pages()
    database.check_pages()
