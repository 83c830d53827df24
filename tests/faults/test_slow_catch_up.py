"""A catch-up must not abandon an entry that its source is still transferring."""

import contextlib
import re
import subprocess

import pytest
from pagestore import PagestoreError

from tests.support.log_servers import SIZE_OPTIONS
from tests.support.network import get_port_range
from tests.support.open_bugs import check_promise, wait_for_promise
from tests.support.wal_generator import WalGenerator, make_key


def limit_streams(cluster, bytes_per_second):
    """All large packets from the ports of log servers share one link."""
    if subprocess.call(["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"]) != 0:
        pytest.skip("needs the queueing discipline htb")
    commands = [
        "ip link set lo mtu 1500 gso_max_segs 1",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {8 * bytes_per_second} quantum 1500",
        "tc qdisc add dev lo parent 1:1 bfifo limit 60000",
    ]
    for command in commands:
        subprocess.run(command.split(), check=True)
    ports = ",".join(get_port_range(node) for node in cluster.list_nodes("log-server"))
    rules = f"""add table inet link
        add chain inet link output {{ type filter hook output priority 0; }}
        add rule inet link output tcp sport {{ {ports} }} meta length > 1000 meta priority set 1:1
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


@pytest.fixture
def run_catch_up(network, start_cluster, create_client):
    """Returns a function that returns the ratio of the transferred bytes to those of the log."""

    def run(entry_count, pages_per_entry, bytes_per_second, runs_auditor=True):
        cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=1024", has_hooks=not runs_auditor)
        if not runs_auditor:
            cluster.activate_hook("defect.shard.skip_audit")
        cluster.run("database", "create", "db", "--shards=1")
        database = create_client(cluster, 120).open_database("db")
        writer, wal = database.open_writer(), WalGenerator()
        cluster.kill_node("shard-1")
        for _ in range(entry_count):
            lsn = writer.append(wal.make_chunk(pages_per_entry))
        limit_streams(cluster, bytes_per_second)
        cluster.start_node("shard-1")

        def is_readable():
            with contextlib.suppress(PagestoreError):
                assert database.get_page(make_key(0), lsn).content == wal.pages[make_key(0)]
                return True
            return False

        wait_for_promise(is_readable, "the shard has caught up", 230)
        output = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
        ratio = int(re.search(r"Sent (\d+)", output)[1]) / (entry_count * pages_per_entry * 8192)
        print(f"transfer {ratio=:.2f}")
        return ratio

    return run


def test_catch_up_finishes_if_each_entry_takes_five_seconds(run_catch_up):
    assert run_catch_up(entry_count=4, pages_per_entry=1500, bytes_per_second=2_500_000) < 3


def test_catch_up_transfers_each_entry_once(run_catch_up):
    # Each window of the auditor reads a whole entry through the same link.
    ratio = run_catch_up(
        entry_count=3, pages_per_entry=3800, bytes_per_second=10_000_000, runs_auditor=False
    )
    # One repeated entry of the three adds 0.33.
    check_promise(ratio < 1.3, f"the catch-up transferred {ratio:.2f} times the log")
