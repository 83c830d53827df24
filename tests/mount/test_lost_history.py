"""Overlays whose LSN the cluster no longer has."""

import pytest

from tests.mount.mounting import Mount
from tests.mount.test_mount import Source, mount, source
from tests.support.postgres import PostgresServer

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


def test_copied_overlay_mounts_after_deletion_of_database(source, mount):
    mount.start("--copy")
    mount.wait_for_copy()
    mount.stop()
    source.database.run_command("database", "delete", "--force")
    mount.start("--copy")
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        assert clone.run_sql("SELECT count(text) FROM untouched") == "20000"
