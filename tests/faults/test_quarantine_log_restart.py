"""A failed page stays refused if the log servers restart together with the shard server."""

from tests.faults.test_quarantine import create_database, source
from tests.faults.test_quarantine_outages import wait_for_idle_flush
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]


def test_failure_survives_a_restart_of_the_log(create_database, source):
    database = create_database(
        "--shard-server-options=copy-local-objects=true", "--shard-server-options=idle-timeout=1"
    )
    cluster = database.cluster
    lsn = database.append_altered_record()
    wait_for_idle_flush(cluster, lsn)
    store_directory, moved_directory = cluster.directory / "objects", cluster.directory / "moved"
    store_directory.rename(moved_directory)
    source.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 300000)")
    database.read_page_state(database.append_evidence())
    database.wait_for_quarantine(lsn)
    log_names = ["log-1", "log-2", "log-3"]
    cluster.kill_node("shard-1", *log_names)
    moved_directory.rename(store_directory)
    for name in ("log-1", "shard-1"):
        cluster.start_node(name)

    def is_attached():
        return cluster.run_json("shard", "status", "db")["replicas"][0]["replayed_lsn"]

    wait_until(is_attached, "the restarted server has opened the shard")
    # Without a majority, the commit index of log-1 stays before the evidence.
    options = [f"--relation={database.relation}", f"--block={database.block}", f"--lsn={lsn}"]
    result = cluster.run("page", "get", "db", "--shard=1", *options, check=False)
    assert result.returncode != 0, "the failed page is served again"
    for name in ("log-2", "log-3"):
        cluster.start_node(name)
    states = []

    def has_answer():
        states.append(database.read_page_state(lsn))
        return states[-1] in ("quarantined", "altered", "intact")

    wait_until(has_answer, "the restarted server has answered")
    assert states[-1] == "quarantined"
