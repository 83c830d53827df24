"""`audit` must succeed for valid WAL that changes a table which the base backup lacks."""

import subprocess

import pytest

from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.postgres import get_import_options

FILLER = (  # 10 MB that hardly compress, so that the audit needs several windows.
    "SELECT count(pg_logical_emit_message(true, '', sha512(id::text::bytea))) "
    "FROM generate_series(1, 90000) id"
)


@pytest.mark.parametrize("variant", ["no_manifest", "manifest"])
def test_audit_accepts_a_table_that_was_dropped_during_the_backup(start_cluster, variant):
    with (
        postgres.create_scratch_directory() as directory,
        postgres.PostgresServer.initialize(directory / "source", {}) as server,
    ):
        server.start()
        server.run_sql("CREATE EXTENSION pg_visibility")
        server.run_sql("CREATE TABLE items AS SELECT generate_series(1, 2000) id")
        backup = directory / "backup"
        options = [
            "--checkpoint=fast",
            "--no-sync",
            "--wal-method=none",
            "--format=tar",
            "--pgdata=-",
        ]
        options += [] if variant == "manifest" else ["--no-manifest"]
        # The backup pauses before it reaches the table, until tar reads the pipe.
        process = postgres.start_program(
            "pg_basebackup", "-d", server.conninfo, *options, stdout=subprocess.PIPE
        )
        wait_until(
            lambda: "streaming" in server.run_sql("SELECT phase FROM pg_stat_progress_basebackup"),
            "the backup has started",
        )
        server.run_sql(f"VACUUM items; {FILLER}")
        server.run_sql(f"SELECT pg_truncate_visibility_map('items'); VACUUM items; {FILLER}")
        server.run_sql("DROP TABLE items")
        backup.mkdir()
        subprocess.run(["tar", "-x", "-C", backup], stdin=process.stdout, check=True)
        assert process.wait() == 0
        server.mark_lsn()
        cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=512")
        cluster.run("database", "create", "db", "--shards=1", *get_import_options(backup))
        cluster.run("wal", "append", "db", *server.get_wal_options())
        cluster.verify_database("db")
        result = cluster.run("audit", "db", check=False)
        assert result.returncode == 0, result.stdout + result.stderr
