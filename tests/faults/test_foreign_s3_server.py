"""An S3 address whose connections reach either the server of the cluster or a foreign one."""

import concurrent.futures
import contextlib
import socket
import socketserver
import threading

import pytest

from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS, MinioServer
from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.support.cluster import Cluster, wait_until
from tests.support.wal_generator import WalGenerator, count_wrong_pages


def copy_bytes(source, target):
    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while content := source.recv(1 << 18):
            target.sendall(content)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


class ConnectionHandler(socketserver.BaseRequestHandler):
    def handle(self):
        balancer = self.server
        with contextlib.suppress(OSError):
            content = self.request.recv(1 << 18)
            is_foreign = balancer.is_faulty and balancer.selects_foreign_server(content)
            balancer.foreign_connection_count += is_foreign
            with socket.create_connection(("127.0.0.1", balancer.ports[is_foreign])) as target:
                thread = threading.Thread(target=copy_bytes, args=(target, self.request))
                thread.start()
                with contextlib.suppress(OSError):
                    while content:
                        target.sendall(content)
                        content = self.request.recv(1 << 18)
                        if balancer.is_faulty and balancer.record_first_upload(content):
                            break
                target.shutdown(socket.SHUT_RDWR)
                thread.join()


def is_data_upload(request_bytes):
    return request_bytes.startswith(b"PUT /pages/databases/")


class LoadBalancer(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, servers):
        super().__init__(("127.0.0.1", 0), ConnectionHandler)
        self.ports = [int(server.bucket_url.split(":")[2].split("/")[0]) for server in servers]
        self.is_faulty = False
        self.foreign_connection_count = 0
        self._connection_count = 0
        self._upload_paths = set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def record_first_upload(self, request_bytes):
        """Each upload finds its first connection closed, as after the server's idle timeout."""
        path = request_bytes.partition(b"\r\n")[0]
        if not is_data_upload(path) or path in self._upload_paths:
            return False
        self._upload_paths.add(path)
        return True

    def selects_foreign_server(self, request_bytes):
        self._connection_count += 1
        return is_data_upload(request_bytes) or self._connection_count % 3 == 1


@pytest.fixture
def servers(tmp_path):
    with contextlib.ExitStack() as stack:
        pair = [
            stack.enter_context(contextlib.closing(MinioServer(tmp_path / name)))
            for name in ("own", "foreign")
        ]
        for server in pair:
            server.wait_until_ready()
        yield pair


def test_no_upload_reaches_a_foreign_server_on_a_new_connection(servers, tmp_path, create_client):
    with LoadBalancer(servers) as balancer, contextlib.ExitStack() as stack:
        stack.callback(balancer.shutdown)
        cluster = stack.enter_context(Cluster(tmp_path / "cluster"))
        cluster.environment |= CREDENTIALS
        location = f"--object-store=http://127.0.0.1:{balancer.server_address[1]}/pages"
        cluster.start("--controllers=1", "--shard-servers=1", "--workers=1", location)
        client = create_client(cluster, retry_seconds=60)
        streams = {f"db-{number}": WalGenerator(number) for number in range(6)}
        for name, wal in streams.items():
            cluster.run("database", "create", name, "--shards=1", "--stripe-size=4")
            client.open_database(name).open_writer().append(wal.make_chunk(page_count=32))

        def list_foreign_objects():
            return list(servers[1].bucket_directory.rglob("xl.meta"))

        def count_published_databases():
            paths = (
                p for s in servers for p in s.bucket_directory.glob("databases/*/*/*.manifest")
            )
            return len({path.parent.parent.name for path in paths})

        balancer.is_faulty = True
        with concurrent.futures.ThreadPoolExecutor() as executor:
            # A split flushes the parent.
            list(
                executor.map(lambda name: cluster.run("shard", "split", name, "--shard=1"), streams)
            )
        wait_until(
            lambda: list_foreign_objects() or count_published_databases() == len(streams),
            "each database has a manifest",
        )
        balancer.is_faulty = False
        assert balancer.foreign_connection_count > 0
        assert list_foreign_objects() == []

        cluster.erase_disk("shard-1")
        cluster.start()
        for name, wal in streams.items():
            assert count_wrong_pages(client.open_database(name), wal.pages, wal.end_lsn) == 0
            cluster.verify_database(name)
        cluster.run("scrub")


class DivertingProxy(HttpProxy):
    """As a balancer of single requests: it answers uploads as a foreign server would."""

    def __init__(self, target_address):
        self.diverted_paths = set()
        self.is_faulty = False
        super().__init__(target_address)

    def forward_request(self, path, body, send):
        if not body or not self.is_faulty or not path.startswith("/pages/databases/"):
            return send(body)
        self.diverted_paths.add(path)
        return 200, b""


def test_upload_that_a_balancer_of_requests_diverts_is_repeated(servers, tmp_path):
    bucket_directory = servers[0].bucket_directory
    with (
        contextlib.closing(DivertingProxy(servers[0].bucket_url.split("/")[2])) as proxy,
        Cluster(tmp_path / "cluster") as cluster,
    ):
        cluster.environment |= CREDENTIALS
        cluster.start(*SMALL_CLUSTER, f"--object-store=http://{proxy.address}/pages")
        wal = create_loaded_database(cluster, "db", "--stripe-size=4")
        proxy.is_faulty = True
        cluster.run("shard", "split", "db", "--shard=1")
        wait_until(
            lambda: any(path.endswith(".layer") for path in list(proxy.diverted_paths)),
            "a layer is diverted",
        )
        proxy.is_faulty = False
        wait_until(
            lambda: list(bucket_directory.glob("databases/1/shards/1-*.manifest")),
            "the parent has a manifest",
        )
        assert cluster.run_json("scrub", "--rate-mib=200")["findings"] == []
        for name in ("shard-1", "shard-2"):
            cluster.erase_disk(name)
        cluster.start()
        assert_pages_match(cluster, "db", wal)
        assert cluster.run_json("scrub", "--rate-mib=200")["findings"] == []
