"""In an outage of the object store, a shard returns to the restarted server that has its layers."""

from pagestore import PagestoreError, Relation

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.open_bugs import wait_for_promise
from tests.support.postgres import PostgresServer, create_scratch_directory, parse_lsn
from tests.support.wal_generator import make_key

PG_PROC_KEY = make_key(0, Relation(1663, 5, 1255))
TIMEOUT_SECONDS = 25


def import_database(cluster):
    options = ["db", "--shards=1", "--retention=0"]
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "source", {}) as source,
    ):
        source.start()
        cluster.run("database", "create", *options, f"--source={source.conninfo}")
        source.mark_lsn()
        cluster.run("wal", "append", "db", *source.get_wal_options())


def test_shard_returns_to_its_cache(minio, monkeypatch, start_cluster, create_client):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=2",
        "--workers=1",
        f"--object-store={minio.bucket_url}",
        FAST_RETENTION_OPTION,
    )
    import_database(cluster)
    database = create_client(cluster, 6).open_database("db")
    lsn = database.get_commit_lsn()
    wait_until(lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == lsn, "the flush")
    expected_page = database.get_page(PG_PROC_KEY, lsn)

    def get_server_name():
        return cluster.show_database("db")["shards"][0]["server"]

    first_name = get_server_name()
    minio.begin_outage("kill")
    with actions.inject_fault(cluster, "kill", first_name):
        wait_until(lambda: get_server_name() != first_name, "the failover")

    def is_readable():
        try:
            return database.get_page(PG_PROC_KEY, lsn) == expected_page
        except PagestoreError as error:
            print(error, get_server_name())
            return False

    wait_for_promise(is_readable, "the page is readable", TIMEOUT_SECONDS)
