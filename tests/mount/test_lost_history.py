"""Overlays whose LSN the cluster no longer has."""

import errno
import os
import shutil

import pytest

from tests.mount.mounting import Mount
from tests.mount.test_mount import Source, mount, source
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.postgres import PostgresServer, format_lsn

__all__ = ["mount", "source"]


def test_local_pages_are_readable_after_expiry_of_lease(
    start_server, create_database, scratch_directory
):
    source = Source(start_server, create_database, keeps_history=False)
    with (
        Mount(source.database, source.target_option, scratch_directory) as mount,
        PostgresServer(mount.mount_point) as clone,
    ):
        with pytest.raises(RuntimeError, match="needs an existing overlay"):
            mount.start("--local-only")
        mount.start("--lease-duration=4")
        clone.start()
        clone.run_sql("CREATE TABLE results AS SELECT 7")
        clone.stop()
        clone.start()
        clone.run_sql("TABLE results")
        clone.stop()
        mount.stop()
        source.server.mark_lsn()
        source.database.append()
        source.database.wait_for_retention()

        mount.start("--local-only")
        clone.start()
        assert clone.run_sql("TABLE results") == "7"
        with pytest.raises(RuntimeError, match="Input/output error"):
            clone.run_sql("SELECT count(text) FROM untouched")


@pytest.mark.expects_events("lease_failed")
@pytest.mark.parametrize("uses_snapshot", [False, True], ids=["new", "snapshot"])
def test_running_mount_refuses_pages_of_a_replaced_cluster(
    start_server, start_cluster, scratch_directory, uses_snapshot
):
    """A snapshot of the empty cluster repeats the cluster's UUID, besides the database ID."""
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=1024")
    if uses_snapshot:
        cluster.stop()
        for name in ("data", "objects"):
            shutil.copytree(cluster.directory / name, cluster.directory / f"{name}-snapshot")
        cluster.start()

    def import_server(text):
        server = start_server()
        database = OracleDatabase(cluster, "db", Recording.start(server))
        database.create(1, 8, keeps_history=True)
        server.run_sql(f"CREATE TABLE orders AS SELECT '{text}'::text")
        lsn = server.mark_lsn()
        server.run_sql("CREATE TABLE later AS SELECT generate_series(1, 10000)")
        server.mark_lsn()
        database.append()
        return database, lsn, server.run_sql("SELECT pg_relation_filepath('orders')")

    database, lsn, table_path = import_server("first")
    with Mount(database, f"--lsn={format_lsn(lsn)}", scratch_directory) as mount:
        mount.start("--read-timeout=5")
        cluster.stop()
        for name in ("data", "objects"):
            shutil.rmtree(cluster.directory / name)
            if uses_snapshot:
                (cluster.directory / f"{name}-snapshot").rename(cluster.directory / name)
        cluster.start()
        import_server("other")
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            assert b"first" in (mount.mount_point / table_path).read_bytes()


def test_copied_overlay_mounts_after_deletion_of_database(source, mount):
    mount.start("--copy")
    mount.wait_for_copy()
    mount.stop()
    source.database.run_command("database", "delete", "--force")
    mount.start("--copy")
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        assert clone.run_sql("SELECT count(text) FROM untouched") == "20000"
