"""A failed page stays refused if the log's leader restarts with a disk from before the evidence."""

import shutil

from tests.faults.test_quarantine import create_database, source
from tests.faults.test_quarantine_outages import wait_for_idle_flush
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]


def test_failure_survives_a_rollback_of_the_leader(create_database):
    database = create_database(
        "--shard-server-options=copy-local-objects=true", "--shard-server-options=idle-timeout=1"
    )
    cluster = database.cluster
    lsn = database.append_altered_record()
    wait_for_idle_flush(cluster, lsn)
    leader_name = cluster.show_database("db")["log"]["leader"]
    data_directory = cluster.get_node(leader_name).data_directory
    snapshot_directory = shutil.copytree(data_directory, cluster.directory / "snapshot")
    store_directory, moved_directory = cluster.directory / "objects", cluster.directory / "moved"
    store_directory.rename(moved_directory)
    database.read_page_state(database.append_evidence())
    database.wait_for_quarantine(lsn)
    cluster.kill_node("shard-1", "log-1", "log-2", "log-3")
    moved_directory.rename(store_directory)
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
    for name in (leader_name, "shard-1"):
        cluster.start_node(name)
    wait_until(
        lambda: cluster.run_json("shard", "status", "db")["replicas"][0]["replayed_lsn"],
        "the restarted server has opened the shard",
    )
    options = [f"--relation={database.relation}", f"--block={database.block}", f"--lsn={lsn}"]
    result = cluster.run("page", "get", "db", "--shard=1", *options, check=False)
    assert result.returncode != 0, "the failed page is served again"
    cluster.start()
    database.wait_for_quarantine(lsn)
