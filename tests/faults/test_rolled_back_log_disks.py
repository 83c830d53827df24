"""A log with rolled-back disks continues whole or stops. See also src/log/rollback_test.cc."""

import shutil
import subprocess
import time

import pytest
from pagestore import PagestoreError

from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import WalGenerator

# Several times the interval at which etcd gets a journal's durable end.
ROLLBACK_SECONDS = 4


@pytest.mark.parametrize(
    ("rolled_back_names", "erased_names"),
    [(["log-2"], []), (["log-2"], ["log-1"]), (["log-1", "log-2"], [])],
    ids=["one", "one_and_lost", "majority"],
)
def test_log_never_restarts_shorter(
    start_cluster, create_client, tmp_path, rolled_back_names, erased_names
):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    writer.append(wal.make_chunk())
    for name in ("log-1", "log-2"):
        cluster.run("node", "wait", name)
    cluster.kill_node("log-3")
    for name in rolled_back_names:
        cluster.pause_node(name)
        directory = cluster.get_node(name).data_directory
        subprocess.run(["cp", "-a", "--sparse=always", directory, tmp_path / name], check=True)
        cluster.resume_node(name)
    writer.append(wal.make_chunk())
    for _ in range(10 * ROLLBACK_SECONDS):
        time.sleep(0.1)
        acknowledged_lsn = writer.append(wal.make_chunk())
    cluster.kill_all_nodes()
    for name in rolled_back_names + erased_names:
        cluster.erase_disk(name)
    for name in rolled_back_names:
        shutil.move(tmp_path / name, cluster.get_node(name).data_directory)
    cluster.start()

    if len(rolled_back_names + erased_names) == 1:
        database = create_client(cluster, retry_seconds=60).open_database("db")
        assert database.get_commit_lsn() == acknowledged_lsn
    else:
        database = create_client(cluster, retry_seconds=8).open_database("db")
        with pytest.raises(PagestoreError):
            database.get_commit_lsn()


@open_bug("bug-rollback-shortens-log")
def test_rollback_within_an_outage_of_etcd_does_not_shorten_the_log(
    start_cluster, create_client, tmp_path
):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    writer.append(wal.make_chunk())
    names = {node.name for node in cluster.list_nodes("log-server")}
    for name in names:
        cluster.run("node", "wait", name)
    leader_name = cluster.show_database("db")["log"]["leader"]
    follower_name, stopped_name = names - {leader_name}
    cluster.kill_node("etcd-1", stopped_name)
    cluster.pause_node(follower_name)
    directory = cluster.get_node(follower_name).data_directory
    subprocess.run(["cp", "-a", "--sparse=always", directory, tmp_path / "copy"], check=True)
    cluster.resume_node(follower_name)
    acknowledged_lsn = writer.append(wal.make_chunk())
    cluster.kill_all_nodes()
    for name in (leader_name, follower_name):
        cluster.erase_disk(name)
    shutil.move(tmp_path / "copy", directory)
    cluster.start()

    lsn = create_client(cluster, retry_seconds=60).open_database("db").get_commit_lsn()
    check_promise(lsn == acknowledged_lsn, f"lsn={lsn} acknowledged_lsn={acknowledged_lsn}")
