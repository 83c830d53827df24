"""`verify` must succeed while the retention LSN is between the start and the end of the backup."""

import subprocess

import pytest

from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("DELETE FROM items", id="control"),
        pytest.param("DELETE FROM items; VACUUM items", id="truncation"),
        pytest.param("DROP TABLE items", id="drop"),
    ],
)
def test_verify_accepts_a_retention_lsn_within_the_backup(start_cluster, statement):
    with (
        postgres.create_scratch_directory() as directory,
        postgres.PostgresServer.initialize(directory / "source", {}) as server,
    ):
        server.start()
        server.run_sql("CREATE TABLE items AS SELECT generate_series(1, 2000) id")
        options = ["--checkpoint=fast", "--no-sync", "--wal-method=none", "-Ft", "--pgdata=-"]
        # The backup pauses before it reaches the table, until tar reads the pipe.
        process = postgres.start_program(
            "pg_basebackup", "-d", server.conninfo, *options, stdout=subprocess.PIPE
        )
        wait_until(
            lambda: "streaming" in server.run_sql("SELECT phase FROM pg_stat_progress_basebackup"),
            "the backup has started",
        )
        # Heap2/VISIBLE has no image of the heap pages. That of the insertion extends the fork.
        server.run_sql("VACUUM items; INSERT INTO items VALUES (0)")
        inner_lsn = postgres.format_lsn(server.mark_lsn())
        server.run_sql(statement)
        backup = directory / "backup"
        backup.mkdir()
        subprocess.run(["tar", "-x", "-C", backup], stdin=process.stdout, check=True)
        assert process.wait() == 0
        last_lsn = postgres.format_lsn(server.mark_lsn())

        cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=512")
        creation_options = ["--shards=1", "--retention=0", f"--from-base-backup={backup}"]
        cluster.run("database", "create", "db", *creation_options)
        append = ["wal", "append", "db", f"--wal-directory={server.wal_directory}"]
        end_lsn = cluster.run_json(*append, f"--until-lsn={inner_lsn}")["end_lsn"]
        wait_until(
            lambda: cluster.show_database("db")["retention_lsn"] == end_lsn, "retention advances"
        )
        cluster.run("database", "set-retention", "db", "--retention=86400")
        cluster.run("wal", "append", "db", *server.get_wal_options())
        cluster.run("export", "db", f"--lsn={last_lsn}", f"--output-directory={directory}/export")

        result = cluster.run("verify", "db", f"--lsn={last_lsn}", check=False)
        assert result.returncode == 0, result.stderr.decode()
        assert b"The start of the log has been released" in result.stdout
