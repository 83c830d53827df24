"""The backup of an unfinished deletion arrives after a recovery that had no readable backup."""

import shutil

from tests.faults.recovering import (
    SMALL_CLUSTER,
    assert_pages_match,
    create_loaded_database,
    list_backups,
    read_command_lines,
    recover_without_controller,
)
from tests.faults.test_recovery_sources import lose_etcd


def capture_deletion_backups(cluster):
    """Returns the backups that a deletion stores, by path, and reverts the cluster's files."""
    cluster.kill_all_nodes()
    for name in ("data", "objects"):
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}-snapshot")
    cluster.start()
    cluster.run("database", "delete", "db", "--force")
    cluster.kill_all_nodes()
    backups = {path: path.read_bytes() for path in list_backups(cluster, "databases/1")}
    for name in ("data", "objects"):
        shutil.rmtree(cluster.directory / name)
        (cluster.directory / f"{name}-snapshot").rename(cluster.directory / name)
    return backups


def test_second_recovery_keeps_the_recovered_database(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    wal = create_loaded_database(cluster, "db")
    deletion_backups = capture_deletion_backups(cluster)
    cluster.start()
    command_lines = read_command_lines(cluster)
    lose_etcd(cluster)
    for path in list_backups(cluster, "databases/1"):
        path.unlink()
    # No controller runs, so only the recovery can store a backup of its generation.
    assert recover_without_controller(cluster, command_lines, "--adopt=1=db")["databases"]
    lose_etcd(cluster)
    for path, content in deletion_backups.items():  # The upload of a resumed former controller.
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content)
    assert cluster.run_json("metadata", "recover")["databases"]
    assert_pages_match(cluster, "db", wal)
