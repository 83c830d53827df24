"""Commands that are acknowledged just before the loss of etcd."""

import pytest
from pagestore import format_lsn

from tests.faults.recovering import SMALL_CLUSTER, append_pages, assert_pages_match
from tests.support.wal_generator import WalGenerator


def get_settings(cluster):
    retention = cluster.run_json("database", "retention", "db")
    shards = cluster.show_database("db")["shards"]
    return (
        retention["retention_seconds"],
        # A recovery itself leases 0/0 for an hour.
        [lease["lsn"] for lease in retention["leases"] if lease["lsn"] != "0/0"],
        sorted((shard["id"], shard["state"]) for shard in shards),
    )


@pytest.mark.parametrize("command", ["merge", "set-retention", "release-lease"])
def test_recovery_keeps_the_last_command(start_cluster, command):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = WalGenerator(cluster.run_json("database", "create", "db", "--shards=2")["id"])
    append_pages(cluster, "db", wal)
    lsn_option = f"--lsn={format_lsn(wal.end_lsn)}"
    cluster.run("database", "lease", "db", lsn_option, "--duration=7200")
    shard_ids = [shard["id"] for shard in cluster.show_database("db")["shards"]]
    previous_settings = get_settings(cluster)
    arguments = {
        "merge": ["shard", "merge", "db", f"--shard={shard_ids[0]}", f"--with={shard_ids[1]}"],
        "set-retention": ["database", "set-retention", "db", "--retention=12345"],
        "release-lease": ["database", "release-lease", "db", lsn_option],
    }
    cluster.run(*arguments[command])
    expected_settings = get_settings(cluster)
    assert expected_settings != previous_settings

    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    assert get_settings(cluster) == expected_settings
    assert_pages_match(cluster, "db", wal)
