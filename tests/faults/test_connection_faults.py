"""Faults of name lookups and of idle connections delay no call that does not need them."""

import subprocess

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until

# Blocks each lookup of dead.test for ever, and counts them in the file COUNT_PATH.
RESOLVER_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  if (host != NULL && strcmp(host, "dead.test") == 0) {
    write(open(COUNT_PATH, O_WRONLY | O_APPEND | O_CREAT, 0600), ".", 1);
    for (;;) pause();
  }
  return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
"""


def test_blocked_lookup_delays_neither_other_names_nor_the_exit(start_small_cluster, tmp_path):
    library, count_path = tmp_path / "resolver.so", tmp_path / "lookups"
    compiler = ["gcc", "-shared", "-fPIC", f'-DCOUNT_PATH="{count_path}"', "-xc", "-"]
    subprocess.run([*compiler, "-o", library], input=RESOLVER_SOURCE, text=True, check=True)
    cluster = start_small_cluster()
    ports = [node.address.rpartition(":")[2] for node in cluster.list_nodes("controller")]
    addresses = [f"{host}:{port}" for host in ("dead.test", "localhost") for port in ports]
    options = [
        f"--controller={','.join(addresses)}",
        f"--credentials={cluster.directory}/credentials",
    ]
    subprocess.run(
        [cluster.program, *options, "node", "list"],
        env=cluster.environment | {"LD_PRELOAD": str(library)},
        check=True,
        timeout=60,
    )
    assert count_path.read_text() == "."


# Gives localhost the addresses 127.0.0.2 and 127.0.0.1, in this order.
TWO_ADDRESS_RESOLVER_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  typeof(&getaddrinfo) resolve = dlsym(RTLD_NEXT, "getaddrinfo");
  if (host == NULL || strcmp(host, "localhost") != 0) return resolve(host, service, hints, result);
  int error = resolve("127.0.0.2", service, hints, result);
  return error != 0 ? error : resolve("127.0.0.1", service, hints, &(*result)->ai_next);
}
"""


def test_second_address_of_a_name_is_used_while_the_first_is_silent(
    network, start_small_cluster, tmp_path
):
    library = tmp_path / "resolver.so"
    compiler = ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compiler, input=TWO_ADDRESS_RESOLVER_SOURCE, text=True, check=True)
    cluster = start_small_cluster()
    network.drop_packets("ip daddr 127.0.0.2")
    ports = [node.address.rpartition(":")[2] for node in cluster.list_nodes("controller")]
    options = [
        f"--controller={','.join(f'localhost:{port}' for port in ports)}",
        f"--credentials={cluster.directory}/credentials",
    ]
    subprocess.run(
        [cluster.program, *options, "node", "list"],
        env=cluster.environment | {"LD_PRELOAD": str(library)},
        check=True,
        timeout=60,
    )


def list_connected_ports(server_port):
    command = ["ss", "-Htn", "state", "established", "dport", "=", server_port]
    lines = subprocess.check_output(command, text=True).splitlines()
    return {line.split()[2].rpartition(":")[2] for line in lines}


def test_idle_store_connections_are_closed_after_the_loss_of_their_packets(
    network, minio, start_small_cluster, create_client
):
    cluster = start_small_cluster(
        f"--object-store={minio.bucket_url}",
        FAST_RETENTION_OPTION,
        shard_server_count=1,
        environment=CREDENTIALS,
    )
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.append_pages()
    database.wait_for_flush()
    actions.erase_shard_caches(cluster)

    store_port = minio.address.rpartition(":")[2]
    lost_ports = list_connected_ports(store_port)
    port_set = f"{{ {','.join(lost_ports)} }}"
    network.drop_packets(f"tcp sport {port_set} tcp dport {store_port}")
    network.drop_packets(f"tcp dport {port_set} tcp sport {store_port}")
    wait_until(
        lambda: not lost_ports & list_connected_ports(store_port), "the lost connections are closed"
    )
    database.check_pages()
