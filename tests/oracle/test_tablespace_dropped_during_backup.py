"""A tar backup has an empty archive for a tablespace that is dropped before it is copied."""

import pytest

from tests.oracle.sources import insert_note
from tests.support.open_bugs import check_promise


@pytest.mark.parametrize("is_dropped", [False, True])
def test_tar_backup_spans_the_drop_of_a_tablespace(sources, is_dropped):
    server = sources.start_primary()
    for name in ("first", "second"):
        server.run_sql(f"CREATE TABLESPACE {name} LOCATION '{sources.create_directory()}'")
    # The backup copies the tablespaces in this order.
    query = "SELECT (SELECT spcname FROM pg_tablespace WHERE oid::text = name)"
    large_name, empty_name = server.run_sql(f"{query} FROM pg_ls_dir('pg_tblspc') name").split()
    server.run_sql(f"CREATE TABLE filler TABLESPACE {large_name} AS SELECT generate_series(1, 1e5)")

    proxy, backup_directory = sources.start_proxy(server), sources.make_path()
    options = ["--checkpoint=fast", "--no-sync", "--wal-method=fetch", "--format=tar"]
    backup = sources.start_program(
        "pg_basebackup", "-d", proxy.conninfo, "-D", backup_directory, *options
    )
    assert proxy.has_paused.wait(60)
    if is_dropped:
        server.run_sql(f"DROP TABLESPACE {empty_name}")
    proxy.may_resume.set()
    assert backup.wait(60) == 0

    backup_option = f"--from-base-backup={backup_directory}"
    result = sources.run_command("database create", "--shards=2", backup_option, check=False)
    check_promise(result.returncode == 0, result.stderr.decode())
    insert_note(server, "last")
    sources.append_wal(server.wal_directory)
    assert sources.query_restore() == "last"
