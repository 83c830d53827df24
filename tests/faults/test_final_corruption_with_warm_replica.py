"""The primary's final `corruption` reaches the caller although the shard has a warm replica."""

import subprocess
import time

import pytest
from pagestore import ErrorCode, PagestoreError

from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import RELATION, WalGenerator, make_key

RETRY_SECONDS = 5


@pytest.fixture
def cluster(start_cluster, replica_count):
    return start_cluster(
        "--controllers=1",
        f"--shard-servers={replica_count}",
        "--workers=1",
        "--memory-mib=512",
        "--controller-options=warm-replica-reads=1,collection-interval=1",
    )


def wait_for_replicas(cluster, database, replica_count):
    lsn = database.get_commit_lsn()

    def read_and_count_replicas():
        database.get_pages([make_key(block) for block in range(1000, 1100)], lsn)
        return len(cluster.show_database("db")["shards"][0]["replicas"])

    wait_until(lambda: read_and_count_replicas() == replica_count, f"{replica_count=} is reached")


@pytest.mark.parametrize("library, replica_count", [("python", 2), ("cpp", 1), ("cpp", 2)])
def test_library_reports_corruption(cluster, create_client, library, replica_count):
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster).open_database("db")
    wal = WalGenerator()
    wal.append_page_image(make_key(0))
    wal.append_heap_insert(RELATION, 1, 2)  # A delta without a page.
    database.open_writer().append(wal.take_chunk())
    wait_for_replicas(cluster, database, replica_count)

    start_time = time.monotonic()
    with pytest.raises(PagestoreError) as failure:
        if library == "python":
            reader = create_client(cluster, RETRY_SECONDS).open_database("db")
            reader.get_page(make_key(1), wal.end_lsn)
        else:
            with SdkDriver(cluster, "db", RETRY_SECONDS) as driver:
                driver.run_command(f"get_pages {wal.end_lsn} 1")
    message = f"after {time.monotonic() - start_time:.1f} s: {failure.value}"
    assert failure.value.code == ErrorCode.CORRUPTION, message


@pytest.mark.parametrize("replica_count", [1, 2])
def test_verify_accepts_a_retention_lsn_within_the_backup(cluster, create_client, replica_count):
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
        server.run_sql("DROP TABLE items")
        backup = directory / "backup"
        backup.mkdir()
        subprocess.run(["tar", "-x", "-C", backup], stdin=process.stdout, check=True)
        assert process.wait() == 0
        last_lsn = postgres.format_lsn(server.mark_lsn())

        creation_options = ["--shards=1", "--retention=0", f"--from-base-backup={backup}"]
        cluster.run("database", "create", "db", *creation_options)
        append = ["wal", "append", "db", f"--wal-directory={server.wal_directory}"]
        end_lsn = cluster.run_json(*append, f"--until-lsn={inner_lsn}")["end_lsn"]
        wait_until(
            lambda: cluster.show_database("db")["retention_lsn"] == end_lsn, "retention advances"
        )
        cluster.run("database", "set-retention", "db", "--retention=86400")
        cluster.run("wal", "append", "db", *server.get_wal_options())
        wait_for_replicas(cluster, create_client(cluster).open_database("db"), replica_count)

        process = cluster.start_command("verify", "db", f"--lsn={last_lsn}")
        wait_until(lambda: process.poll() is not None, "verify exits", 45)
        assert process.returncode == 0, f"verify has failed: {process.communicate()}"
