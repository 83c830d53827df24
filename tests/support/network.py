"""A private network namespace for one test, with packet loss and limited links."""

import contextlib
import ctypes
import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.cluster import Cluster, Node

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 40000
# The blocks of ports from which src/node/port_allocator.cc chooses in the machine's namespace.
HOST_PORT_BLOCKS = range(10240, 32768, 64)


def get_port_range(node: Node) -> str:
    """Returns the ports of the node's workers for an nftables match, without its HTTP port."""
    first_port = int(node.address.rpartition(":")[2])
    http_port = int(node.metrics_url.rpartition(":")[2].partition("/")[0])
    return str(first_port) if http_port == first_port + 1 else f"{first_port}-{http_port - 1}"


class Network:
    """Faults of the loopback device of the namespace. Get it from the fixture `network`."""

    def drop_packets(self, match: str) -> None:
        """Loses the packets that match an nftables expression, without an error at the sender."""
        rules = f"""
            add table inet faults
            add chain inet faults output {{ type filter hook output priority 0; }}
            add chain inet faults input {{ type filter hook input priority 0; }}
            add rule inet faults input meta mark 1 drop
            add rule inet faults output {match} meta mark set 1
        """
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def remove_rules(self) -> None:
        subprocess.run(["nft", "flush", "ruleset"], check=True)

    def tag_nodes(self, cluster: Cluster, *names: str) -> None:
        """Restarts nodes, by default all but etcd, with group IDs that rules can match."""
        for name in names or [node.name for node in cluster.list_nodes() if node.role != "etcd"]:
            cluster.group_ids.setdefault(name, FIRST_GROUP_ID + len(cluster.group_ids))
            cluster.restart_node(name)

    def block_connections(self, cluster: Cluster, source_name: str, target_name: str) -> None:
        """Drops what the tagged node source_name sends on its connections to target_name."""
        ports = get_port_range(cluster.get_node(target_name))
        self.drop_packets(f"meta skgid {cluster.group_ids[source_name]} tcp dport {ports}")

    def isolate_node(self, cluster: Cluster, name: str) -> None:
        """Cuts a node off from the others, but not from clients. All nodes must be tagged."""
        for node in cluster.list_nodes():
            if node.name != name:
                self.block_connections(cluster, name, node.name)
                if node.role != "etcd":
                    self.block_connections(cluster, node.name, name)


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[Network]:
    """Moves the calling thread, and so the threads and processes that it starts, into a new one."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace, contextlib.ExitStack() as stack:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip(f"needs root and network namespaces: {os.strerror(ctypes.get_errno())}")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            # All namespaces share the directory that maps ports to credentials, so a cluster in
            # this one must not get a port that a concurrent test's cluster has outside.
            Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("50000 65535")
            for first_port in HOST_PORT_BLOCKS:
                reservation = stack.enter_context(socket.socket(socket.AF_UNIX))
                reservation.bind(f"\0pagestore-ports-{first_port}".ljust(108, "\0"))
            yield Network()
        finally:
            if libc.setns(original_namespace.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "cannot return to the original namespace")
