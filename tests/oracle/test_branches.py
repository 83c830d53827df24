"""A parent and its branches each equal stock recovery of their own WAL."""

import re
import time

import pytest

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording, run_workloads
from tests.oracle.sources import (
    DATABASE_NAME,
    NOTES_QUERY,
    insert_note,
    promote_server,
    read_failure,
    wait_for_replay,
    wait_for_result,
)
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, format_lsn, parse_lsn


def create_branch(sources, parent, name, lsn):
    """Also promotes a server at lsn. Returns the branch, and LSNs of that server's later WAL."""
    parent.cluster.run(
        "database", "branch", name, f"--from={parent.name}", f"--lsn={format_lsn(lsn)}"
    )
    wal_directory = parent.recording.wal_directory
    settings = {
        "restore_command": f"cp {wal_directory}/%f %p",
        "recovery_target_lsn": format_lsn(lsn),
        "recovery_target_inclusive": "off",
        "recovery_target_action": "promote",
    }
    server = sources.start_copy(parent.recording.backup_directory, "recovery.signal", settings)
    wait_for_result(server, "SELECT pg_is_in_recovery()", "f")
    lsns = []
    for script in (
        f"CREATE DATABASE {name} STRATEGY file_copy",
        "DELETE FROM pgbench_accounts WHERE aid % 1000 > 900 OR aid > 90000; VACUUM; CHECKPOINT",
        "UPDATE pgbench_accounts SET abalance = 7",
    ):
        server.run_pgbench("--client=2", "--transactions=300", "--no-vacuum")
        server.run_sql(script)
        lsns.append(server.mark_lsn())
    server.stop()
    recording = Recording(parent.recording.backup_directory, server.wal_directory)
    return OracleDatabase(parent.cluster, name, recording), lsns


@pytest.mark.parametrize("full_page_writes", ["on", "off"])
def test_parent_and_branches_match_stock_recovery(
    sources, start_server, create_database, full_page_writes
):
    server = start_server({"full_page_writes": full_page_writes})
    server.run_pgbench("--initialize")
    recording = Recording.start(server)
    server.run_pgbench("--client=2", "--transactions=500", "--no-vacuum")
    branch_lsn = server.mark_lsn()
    server.run_pgbench("--client=2", "--transactions=500", "--no-vacuum")
    server.run_sql("DROP TABLE pgbench_history; DELETE FROM pgbench_tellers; VACUUM")
    run_workloads(server)
    parent_lsns = [branch_lsn, *recording.sample_lsns(server.mark_lsn(), count=1, seed=1)]
    server.stop()
    parent = create_database(recording, 3, 8)
    parent.append(parent_lsns[-1])
    parent.split_shard()

    child, child_lsns = create_branch(sources, parent, "child", branch_lsn)
    child.compare_with_recovery(recording.get_consistent_lsn())
    child.ingest_and_compare(child_lsns)
    for lsn in parent_lsns:
        parent.compare_with_recovery(lsn)
    grandchild, lsns = create_branch(sources, child, "grandchild", child_lsns[0])
    for database in (parent, child):
        database.run_command("database", "delete", "--force")
    for node in parent.cluster.list_nodes("shard-server"):
        parent.cluster.erase_disk(node.name)
    parent.restart_cluster()
    grandchild.ingest_and_compare(lsns[1:])


def read_notes(sources, name):
    """Restores the newest state."""
    directory = sources.make_path()
    sources.cluster.run("restore", name, f"--output-directory={directory}")
    postgres.grant_to_server_user(directory)
    with PostgresServer(directory) as server:
        server.start()
        return server.run_sql(NOTES_QUERY)


def test_diverged_source_continues_as_the_branch_that_its_error_names(sources, cluster):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    standby = sources.start_standby(backup_directory, primary)
    wait_for_replay(standby, insert_note(primary, "common"))
    target_time = primary.run_sql("SELECT clock_timestamp()")
    time.sleep(0.01)
    promote_server(standby)
    follower = sources.start_follower(primary)
    sources.wait_for_log(follower, insert_note(primary, "abandoned"))
    follower.terminate()
    follower.wait()
    lsn = parse_lsn(insert_note(standby, "promoted"))

    errors = read_failure(sources.start_follower(standby))
    [branch_lsn] = re.findall(r"database branch .* --lsn ([0-9A-F/]+)", errors)
    cluster.run("database", "branch", "new", f"--from={DATABASE_NAME}", f"--lsn={branch_lsn}")
    follower = cluster.start_command("wal", "follow", "new", f"--source={standby.conninfo}")

    def has_reached_lsn():
        assert follower.poll() is None, follower.communicate()
        return parse_lsn(cluster.show_database("new")["commit_lsn"]) >= lsn

    wait_until(has_reached_lsn, "the branch has the promoted server's commit")
    cluster.run("database", "branch", "timed", f"--from={DATABASE_NAME}", f"--time={target_time}")
    cluster.run("database", "rename", DATABASE_NAME, "old")
    cluster.run("database", "rename", "new", DATABASE_NAME)
    assert read_notes(sources, DATABASE_NAME) == "common,promoted"
    assert read_notes(sources, "old") == "abandoned,common"
    assert read_notes(sources, "timed") == "common"
    assert cluster.run_json("verify", DATABASE_NAME)["base_lsn"] == branch_lsn
