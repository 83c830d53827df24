"""The log servers of another plaintext cluster take the addresses of stopped ones."""

import contextlib

import pytest
from pagestore import Client, ErrorCode, PagestoreError

from tests.faults.recovering import read_command_lines, run_process
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key

OPTIONS = ("--plaintext", "--controllers=1", "--shard-servers=1", "--workers=1")
LOG_SERVER_NAMES = ("log-1", "log-2", "log-3")


@pytest.fixture
def create_client():
    with contextlib.ExitStack() as stack:
        yield lambda cluster, retry_seconds=60: stack.enter_context(
            Client(cluster.list_seed_addresses(), None, retry_seconds)
        )


def test_shard_server_does_not_ingest_a_foreign_log(start_cluster, create_client):
    cluster, foreign_cluster = start_cluster(*OPTIONS), start_cluster(*OPTIONS)
    # Both databases have the same ID and the same first chunk.
    wal, foreign_wal = WalGenerator(), WalGenerator()
    for member, generator in ((cluster, wal), (foreign_cluster, foreign_wal)):
        member.run("database", "create", "db", "--shards=1")
        create_client(member).open_database("db").open_writer().append(generator.make_chunk())
    foreign_wal.append_page_image(make_key(0), is_compressible=True)
    foreign_database = create_client(foreign_cluster).open_database("db")
    foreign_database.open_writer().append(foreign_wal.take_chunk())
    database = create_client(cluster, retry_seconds=5).open_database("db")
    assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0

    command_lines = read_command_lines(foreign_cluster)
    cluster.kill_node(*LOG_SERVER_NAMES)
    foreign_cluster.kill_node(*LOG_SERVER_NAMES)
    with contextlib.ExitStack() as stack:
        for name in LOG_SERVER_NAMES:
            arguments = [text for text in command_lines[name] if not text.startswith("--listen=")]
            stack.enter_context(
                run_process([*arguments, f"--listen={cluster.get_node(name).address}"])
            )
        assert foreign_database.get_commit_lsn() == foreign_wal.end_lsn
        with pytest.raises(PagestoreError) as refusal:
            database.get_page(make_key(0), foreign_wal.end_lsn)
        assert refusal.value.code in (ErrorCode.TIMEOUT, ErrorCode.UNAVAILABLE)

    cluster.start()
    database = create_client(cluster).open_database("db")
    database.open_writer().append(wal.make_chunk())
    assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
