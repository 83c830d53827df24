"""After an unacknowledged deletion, only a log server that was down still has the log."""

from pathlib import Path

import pytest

from tests.faults.actions import inject_fault
from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    create_loaded_database,
    get_archive_lsn,
)
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import parse_lsn


@open_bug("bug-unacknowledged-deletion-revives-stale-log")
@pytest.mark.parametrize("is_archived", [False, True])
def test_recovery_neither_elects_the_stale_copy_nor_fails(start_cluster, is_archived):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    log = cluster.show_database("db")["log"]
    stale_name, follower_name = (name for name in log["members"] if name != log["leader"])
    with inject_fault(cluster, "pause", follower_name):  # The commit needs stale_name.
        append_pages(cluster, "db", wal)
    cluster.kill_node(stale_name)
    stale_lsn = wal.end_lsn
    append_pages(cluster, "db", wal, chunk_count=40 if is_archived else 1)
    if is_archived:
        wait_until(lambda: get_archive_lsn(cluster, "db") > stale_lsn, "later log is archived")

    follower_log_path = Path(cluster.get_node(follower_name).log_file)
    moved_directory = (cluster.directory / "objects").rename(cluster.directory / "moved")
    assert cluster.run("database", "delete", "db", "--force", check=False).returncode == 1
    wait_until(  # The first erasure is that of the server's start.
        lambda: follower_log_path.read_text().count("journal_erasure_finished") >= 2,
        "the follower has erased the record of the deletion",
        300,
    )
    lose_etcd(cluster)
    moved_directory.rename(cluster.directory / "objects")
    cluster.erase_disk(log["leader"])

    result = cluster.run("metadata", "recover", check=False)
    check_promise(b"one of its log disks is lost" not in result.stderr, result.stderr.decode())
    assert result.returncode == 0, result.stderr
    if b"too few copies of its log" not in result.stdout:
        commit_lsn = parse_lsn(cluster.show_database("db")["commit_lsn"])
        check_promise(commit_lsn == wal.end_lsn, f"{commit_lsn=} but {wal.end_lsn=}")
