"""What continues while the object store is down, blocks, or refuses requests."""

import contextlib
import socketserver
import struct
import subprocess
import threading
import time
from urllib.parse import urlsplit

import pytest

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.wal_generator import WalGenerator

WARM_UP_TIMEOUT_SECONDS = 20
CONNECT_TIMEOUT_SECONDS = 3
# Sends DNS queries only to 127.0.0.1, and waits 150 s for a response.
RESOLVER_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <resolv.h>
int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  res_init();
  _res.nscount = 1;
  _res.nsaddr_list[0] = (struct sockaddr_in){AF_INET, htons(53), {htonl(INADDR_LOOPBACK)}};
  _res.retrans = 30;
  _res.retry = 5;
  return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
"""


@pytest.mark.parametrize("operation", ["split", "migrate"])
def test_move_keeps_the_replica_with_cached_layers(
    minio, start_small_cluster, create_client, operation
):
    location = f"--object-store={minio.bucket_url}"
    cluster = start_small_cluster(location, FAST_RETENTION_OPTION, environment=CREDENTIALS)
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.append_pages()
    database.wait_for_flush()
    source_name = database.list_shards()[0]["server"]

    minio.begin_outage("kill")
    options = ["--cut-hash=80000000"] if operation == "split" else []
    cluster.start_command("shard", operation, "db", "--shard=1", *options)
    wait_until(lambda: len(database.list_shards()[-1]["replicas"]) == 2, "the move starts")
    database.append_pages(1)
    deadline = time.monotonic() + WARM_UP_TIMEOUT_SECONDS + 5
    while time.monotonic() < deadline:
        database.check_pages()
        time.sleep(1)
    assert source_name in database.list_shards()[-1]["replicas"]

    minio.end_outage("kill")
    wait_until(lambda: source_name not in database.list_shards()[-1]["replicas"], "the move ends")
    database.check_pages()


@pytest.mark.parametrize(("event", "fault"), [("idle", "kill"), ("restart", "pause")])
def test_reopened_shard_serves_cached_layers(
    minio, start_small_cluster, create_client, event, fault
):
    cluster = start_small_cluster(
        f"--object-store={minio.bucket_url}",
        FAST_RETENTION_OPTION,
        "--shard-server-options=idle-timeout=1",
        shard_server_count=1,
        environment=CREDENTIALS,
    )
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.append_pages()
    database.wait_for_flush()
    wait_until(lambda: cluster.sum_metric("pagestore_shard_closed_replicas"), "the shard closes")
    minio.begin_outage(fault)
    if event == "restart":
        cluster.restart_node("shard-1")
    database.check_pages()

    minio.end_outage(fault)
    cluster.run("scrub")
    (copy_path,) = cluster.directory.glob("data/shard-1/*/cache-manifests/*")
    cluster.run("database", "delete", "db", "--force")
    wait_until(
        lambda: cluster.run("scrub", check=False) and not copy_path.exists(),
        "a scrub removes the copy",
    )


REFUSAL_STATUSES = {
    "RequestTimeTooSkewed": 403,
    "InvalidAccessKeyId": 403,
    "ExpiredToken": 400,
    "NoRoute": 404,
}


class RefusingProxy(HttpProxy):
    """While error_code is set, it responds with that S3 error and its status."""

    error_code = ""

    def forward_request(self, path, body, send):
        if not self.error_code:
            return send(body)
        content = f"<Error><Code>{self.error_code}</Code></Error>".encode()
        return REFUSAL_STATUSES[self.error_code], content


@pytest.mark.parametrize("error_code", REFUSAL_STATUSES)
def test_refusal_is_an_outage(minio, start_small_cluster, create_client, error_code):
    with contextlib.closing(RefusingProxy(urlsplit(minio.bucket_url).netloc)) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, FAST_RETENTION_OPTION, environment=CREDENTIALS)
        database = GeneratedDatabase(cluster, create_client(cluster))
        database.append_pages()
        database.wait_for_flush()
        actions.erase_shard_caches(cluster)

        proxy.error_code = error_code
        timer = threading.Timer(3, setattr, [proxy, "error_code", ""])
        timer.start()
        database.check_pages()
        timer.join()

        proxy.error_code = error_code
        for name in actions.list_node_names(cluster, "log-server"):
            cluster.restart_node(name)
        database.append_pages()


class NameServerHandler(socketserver.BaseRequestHandler):
    """Resolves every name to 127.0.0.1, unless the server's drops_queries is set."""

    def handle(self):
        query, server_socket = self.request
        if self.server.drops_queries:
            return
        question = query[12 : query.index(0, 12) + 5]
        is_type_a = question[-4:-2] == b"\0\1"
        answer = b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 5, 4, 127, 0, 0, 1)
        header = query[:2] + struct.pack(">5H", 0x8180, 1, is_type_a, 0, 0)
        server_socket.sendto(header + question + answer * is_type_a, self.client_address)


@pytest.fixture
def name_server(network):
    with socketserver.UDPServer(("127.0.0.1", 53), NameServerHandler) as server:
        server.drops_queries = False
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_failover_continues_during_dns_timeouts(
    name_server, minio, start_small_cluster, create_client, tmp_path
):
    library = tmp_path / "resolver.so"
    compiler = ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compiler, input=RESOLVER_SOURCE, text=True, check=True)
    cluster = start_small_cluster(
        f"--object-store={minio.bucket_url.replace('127.0.0.1', 's3.test')}",
        environment=CREDENTIALS | {"LD_PRELOAD": str(library)},
    )
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.append_pages()

    minio.begin_outage("kill")
    name_server.drops_queries = True
    # A restart empties libcurl's DNS cache, whose entries last 60 s.
    for name in actions.list_node_names(cluster, "controller"):
        cluster.restart_node(name)
    time.sleep(CONNECT_TIMEOUT_SECONDS + 1)
    cluster.kill_node(cluster.show_database("db")["log"]["leader"])
    database.append_pages()


def test_stalled_directory_stops_no_restart_or_cached_read(
    disks, start_small_cluster, create_client, request
):
    file_system = disks.mount_faulty_file_system("objects")
    location = f"--object-store={file_system.mount_point}"
    cluster = start_small_cluster(location, FAST_RETENTION_OPTION, shard_server_count=1)
    request.addfinalizer(file_system.remove_faults)
    cached, uncached = (
        GeneratedDatabase(cluster, create_client(cluster), name) for name in ("cached", "uncached")
    )
    cached.append_pages()
    uncached.append_pages(512)
    cached.wait_for_flush()
    uncached.wait_for_flush()
    actions.erase_shard_caches(cluster)
    cached.check_pages()
    lsn = cluster.show_database("uncached")["commit_lsn"]
    read_arguments = ["page", "get", "uncached", "--relation=1663/5/16384", f"--lsn={lsn}"]
    cluster.run(*read_arguments, "--block=0")

    # A process cannot exit while FUSE holds one of its requests, so each kill precedes the stall.
    cluster.kill_node("log-3")
    file_system.add_fault("stall")
    for block in range(1, 9):
        cluster.start_command(*read_arguments, f"--block={block}")
    cluster.start_node("log-3")
    cached.append_pages(1)
    cached.check_pages()
    file_system.remove_faults()
    uncached.check_pages()

    cluster.kill_node("shard-1")
    file_system.add_fault("stall")
    cluster.start_node("shard-1")
    cached.check_pages()


def test_frozen_directory_stops_no_append(disks, start_cluster, create_client, request):
    store_directory = disks.mount_ext4("objects", 1024)
    # Each worker runs 8 uploads, of 1 MiB with this budget.
    log_options = ["--log-workers=8", "--log-server-options=memory-mib=1024,busy-poll-us=0"]
    cluster = start_cluster(
        *SIZE_OPTIONS, "--memory-mib=1024", *log_options, f"--object-store={store_directory}"
    )
    client, writers = create_client(cluster), []
    for number in range(48):
        cluster.run("database", "create", f"db{number}", "--shards=1")
        writers.append(client.open_database(f"db{number}").open_writer())
    cluster.kill_node("shard-1")
    subprocess.run(["fsfreeze", "--freeze", store_directory], check=True)
    request.addfinalizer(lambda: subprocess.run(["fsfreeze", "--unfreeze", store_directory]))
    wal = WalGenerator()
    for _ in range(16):
        chunk = wal.make_chunk(60)
        for writer in writers:
            writer.append(chunk)
