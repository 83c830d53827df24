"""A tar backup without WAL lacks an in-place tablespace, and pg_tablespace changes during it."""

import pytest

from tests.oracle.test_incomplete_backups import CREATE_TABLESPACE
from tests.support.open_bugs import check_promise, open_bug


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 1",
        pytest.param("TABLE pg_tablespace", marks=open_bug("bug-tablespace-check-needs-wal")),
    ],
    ids=["control", "hint_bit"],
)
def test_tar_backup_without_its_tablespace_is_refused(sources, query):
    primary = sources.start_primary({"wal_log_hints": "on"})
    primary.run_sql(
        f"""CREATE TABLESPACE first LOCATION '{sources.create_directory()}';
        CREATE TABLE filler TABLESPACE first AS SELECT generate_series(1, 100000);
        {CREATE_TABLESPACE} GRANT ALL ON TABLESPACE first TO PUBLIC"""
    )
    proxy, backup = sources.start_proxy(primary, 2000), sources.make_path()
    options = ["--checkpoint=fast", "--no-sync", "--wal-method=none", "--format=tar"]
    command = sources.start_program("pg_basebackup", "-d", proxy.conninfo, "-D", backup, *options)
    assert proxy.has_paused.wait(60)
    primary.run_sql(f"{query}; CHECKPOINT")
    proxy.may_resume.set()
    assert command.wait(60) == 0
    result = sources.run_command(
        "database create", "--shards=2", f"--from-base-backup={backup}", check=False
    )
    check_promise(result.returncode != 0, "the import accepts a backup without its tablespace")
    assert b'"embedded"' in result.stderr
