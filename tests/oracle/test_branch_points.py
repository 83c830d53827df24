"""Branches within records equal stock recovery, also after their parent expires that history."""

import pytest

from tests.faults import actions
from tests.faults.recovering import SMALL_CLUSTER
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.oracle.sources import insert_note, wait_for_result
from tests.oracle.test_branches import read_notes
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until
from tests.support.postgres import find_record, format_lsn, parse_lsn
from tests.support.stored_objects import run_scrub

INSERT_STATEMENT = "INSERT INTO t SELECT g, repeat('{}', 200) FROM generate_series(1, {}) g;"
# Each statement has a branch point directly before its first record of that resource manager.
STATEMENTS = [
    ("Transaction", INSERT_STATEMENT.format("b", 9000)),
    ("Storage", "DELETE FROM t WHERE body > 'b' OR id % 3 = 0; VACUUM t"),
    ("Database", "CREATE DATABASE copy TEMPLATE template1 STRATEGY file_copy"),
]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=1")


def continue_history(sources, parent, name, lsn):
    """Promotes a server at lsn. Returns the branch with that server's WAL, and its last LSN."""
    settings = {
        "restore_command": f"cp {parent.recording.wal_directory}/%f %p",
        "recovery_target_lsn": format_lsn(lsn),
        "recovery_target_inclusive": "off",
        "recovery_target_action": "promote",
    }
    server = sources.start_copy(parent.recording.backup_directory, "recovery.signal", settings)
    wait_for_result(server, "SELECT pg_is_in_recovery()", "f")
    server.run_sql(INSERT_STATEMENT.format("c", 30000) + "DELETE FROM t WHERE id % 5 = 0; VACUUM t")
    last_lsn = server.mark_lsn()
    server.stop()
    recording = Recording(parent.recording.backup_directory, server.wal_directory)
    return OracleDatabase(parent.cluster, name, recording), last_lsn


def rebuild_merged_layer(branch):
    """Merges both shards, and so all inherited layers. Then has the logs replace the output."""
    cluster = branch.cluster
    branch.run_command("shard", "merge", "--shard=1", "--with=2")
    database_id = cluster.show_database(branch.name)["id"]
    for path in cluster.directory.glob(f"objects/databases/{database_id}/shards/3-*.layer"):
        path.unlink()
    actions.erase_shard_caches(cluster)
    report = run_scrub(cluster)
    assert report["unrepaired_count"] == 0, report
    assert "log" in [finding["repaired_from"] for finding in report["findings"]], report


@pytest.mark.expects_events("corruption_found", "corruption_repaired")
def test_branches_within_records_survive_merge_and_expiry_of_parent(
    cluster, sources, start_server, create_database
):
    server = start_server({"autovacuum": "off", "full_page_writes": "off"})
    server.run_sql("CREATE TABLE t (id int, body text); CREATE INDEX ON t (id)")
    recording = Recording.start(server)
    server.run_sql(INSERT_STATEMENT.format("a", 9000))
    lsns = []
    for resource_manager, statement in STATEMENTS:
        start_lsn = parse_lsn(server.run_sql("SELECT pg_current_wal_insert_lsn()"))
        server.run_sql(statement)
        server.mark_lsn()
        lsns.append(find_record(server.wal_directory, start_lsn, f"--rmgr={resource_manager}")[0])
    server.run_sql("CREATE TABLE u AS SELECT generate_series(1, 9000)", "copy")
    lsns.append(server.mark_lsn())
    server.run_sql("UPDATE t SET body = 'parent'; DROP DATABASE copy; DROP TABLE t")
    parent_lsn = server.mark_lsn()
    server.stop()
    parent = create_database(recording, 2, 8)
    parent.append(parent_lsn)
    branches = []
    for index, lsn in enumerate(lsns):
        lsn_option = f"--lsn={format_lsn(lsn + 11)}"
        cluster.run("database", "branch", f"b{index}", f"--from={parent.name}", lsn_option)
        branches.append(continue_history(sources, parent, f"b{index}", lsn))
    rebuild_merged_layer(branches[0][0])
    written_branch, last_lsn = branches[-1]
    written_branch.append(last_lsn - 10000)  # The merged shard serves only later LSNs.
    rebuild_merged_layer(written_branch)
    parent.run_command("shard", "merge", "--shard=1", "--with=2")
    parent.append()
    parent.run_command("database", "set-retention", "--retention=0")
    wait_until(
        lambda: len(cluster.show_database(parent.name)["shards"]) == 1, "shards are retired", 300
    )
    actions.erase_shard_caches(cluster)

    for lsn, (branch, last_lsn) in zip(lsns, branches, strict=True):
        branch.append(last_lsn)
        branch.compare_with_recovery(lsn)
        branch.compare_with_recovery(last_lsn)
        branch.run_command("database", "set-retention", "--retention=0")
    parent.run_command("database", "delete", "--force")
    for branch, _ in branches:
        branch.wait_for_retention()
    actions.erase_shard_caches(cluster)
    for branch, last_lsn in branches:
        branch.compare_with_recovery(last_lsn)


def test_time_selects_the_history_of_the_named_branch(cluster, sources, create_database):
    def insert_notes(server, notes):
        for note in notes:
            insert_note(server, note)
            times[note] = server.run_sql("SELECT clock_timestamp()")

    times = {}
    server = sources.start_primary()
    recording = Recording.start(server)
    insert_notes(server, "ab")
    branch_lsn = server.mark_lsn()
    insert_notes(server, "cd")
    parent = create_database(recording, 2, 8)
    parent.append(server.mark_lsn())
    lsn_option = f"--lsn={format_lsn(branch_lsn)}"
    cluster.run("database", "branch", "child", f"--from={parent.name}", lsn_option)
    cluster.run("database", "branch", "early", "--from=child", f"--time={times['a']}")
    assert read_notes(sources, "early") == "a"
    with pytest.raises(RuntimeError, match="the log has no commit after"):
        cluster.run("database", "branch", "late", "--from=child", f"--time={times['c']}")

    api, path = HttpClient.connect(cluster), "/v1/databases/{database}/branches"
    api.call("POST", path, {"name": "by_api", "time": times["c"]}, database=parent.name)
    assert read_notes(sources, "by_api") == "a,b,c"
    for body, expected_text in [
        ({"time": times["d"]}, "the log has no commit after"),
        ({"time": times["a"], "lsn": "0/1"}, "exclude each other"),
    ]:
        reply = api.request("POST", path, {"name": "late"} | body, database=parent.name)
        assert reply.status == 400 and expected_text in reply.text
