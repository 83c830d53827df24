"""An overlay belongs to one database, also when it needs no page of the cluster."""

import pytest

from tests.mount.mounting import Mount
from tests.oracle.recording import Recording


@pytest.mark.parametrize("is_copied", [False, True])
def test_overlay_of_another_database_is_refused(
    start_server, create_database, scratch_directory, is_copied
):
    servers = [start_server(), start_server()]
    own, other = (create_database(Recording.start(server), 1, 2048) for server in servers)
    for server in servers:
        server.run_sql("CREATE TABLE orders AS SELECT 1")
    target_option = "--time=" + servers[0].run_sql("SELECT now()")
    for server, database in zip(servers, (own, other), strict=True):
        server.mark_lsn()
        database.append()
    with Mount(own, target_option, scratch_directory) as mount:
        mount.start(*["--copy"] * is_copied)
        if is_copied:
            mount.wait_for_copy()
        mount.stop()
        mount.start()
        mount.stop()
    for options in ([], ["--local-only"]):
        with (
            Mount(other, target_option, scratch_directory) as mount,
            pytest.raises(RuntimeError, match="another database"),
        ):
            mount.start(*options)

    own.run_command("database", "delete", "--force")
    own.run_command("database", "create", "--shards=1")
    if is_copied:
        with Mount(own, target_option, scratch_directory) as mount:
            with pytest.raises(RuntimeError, match="another database"):
                mount.start()
            mount.start("--local-only")
