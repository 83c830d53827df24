"""Servers answer a client of protocol version 3 or 4 in that version, and refuse such a node."""

import pytest
from pagestore import Client, Credentials, PagestoreError, Writer
from pagestore.frames import PROBE_REQUEST_ID, PROBE_TYPE, encode_header
from pagestore.messages import OpenWriter

from tests.support.wal_generator import WalGenerator, count_wrong_pages


@pytest.fixture(autouse=True, params=[3, 4])
def use_earlier_protocol_version(monkeypatch, request):
    monkeypatch.setattr("pagestore.frames.PROTOCOL_VERSION", request.param)
    monkeypatch.setattr(
        "pagestore.connection._PROBE_FRAME", encode_header(PROBE_TYPE, 0, PROBE_REQUEST_ID, 0)
    )


def test_client_appends_and_reads(cluster, create_client):
    cluster.run("database", "create", "db", "--shards=2")
    database = create_client(cluster).open_database("db")
    routes = database._routes
    writer = Writer(routes, routes.call_leader(OpenWriter(routes.route.database_id)))
    generator = WalGenerator()
    lsn = writer.append(generator.make_chunk(page_count=200, block_count=1000))
    assert count_wrong_pages(database, generator.pages, lsn) == 0


def test_node_is_refused(cluster):
    credentials = Credentials.load_directory(cluster.directory / "credentials/node")
    with (
        Client(cluster.list_seed_addresses(), credentials, retry_seconds=5) as client,
        pytest.raises(PagestoreError, match=r"a node with protocol_version=[34] cannot join"),
    ):
        client.list_databases()
