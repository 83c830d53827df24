"""The library behind a proxy that observes or alters its frames."""

import dataclasses

import pytest
from pagestore import Client, ErrorCode, ForkId, PagestoreError, Relation

from tests.support.wal_generator import WalGenerator, make_key
from tests.support.wire.messages import GetPages, GetRoute, GetSizes, PageReply
from tests.support.wire.proxy import CLUSTER_OPTIONS, FrameProxy

BLOCK_COUNTS = {Relation(1663, 5, 20007): 7, Relation(1663, 5, 20008): 8}
KEY = make_key(0, min(BLOCK_COUNTS))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*CLUSTER_OPTIONS)


@pytest.fixture
def lsn(cluster):
    cluster.run("database", "create", "db", "--shards=1")
    generator = WalGenerator()
    for relation, block_count in BLOCK_COUNTS.items():
        for block in range(block_count):
            generator.append_page_image(make_key(block, relation))
    with Client(cluster.list_seed_addresses(), None) as client:
        return client.open_database("db").open_writer().append(generator.take_chunk())


@pytest.mark.parametrize("defect", ["changed_byte", "other_key", "other_lsn"])
def test_wrong_page_is_detected(cluster, lsn, defect):
    active_defect = None

    def alter_request(request, _request_id):
        if active_defect == "other_key":
            return GetPages(request.target, [dataclasses.replace(KEY, block=1)])
        if active_defect == "other_lsn":
            return GetPages(dataclasses.replace(request.target, lsn=lsn - 8), request.keys)
        return request

    def alter_reply(response):
        if active_defect != "changed_byte":
            return response
        page = PageReply(b"\xff" * 8192, response.result[0].crc)
        return dataclasses.replace(response, result=[page])

    with (
        FrameProxy(cluster, GetPages, alter_request, alter_reply) as proxy,
        Client(cluster.list_seed_addresses(), None) as client,
    ):
        database = proxy.call_function(client.open_database, "db")
        assert database.get_page(KEY, lsn).is_present
        active_defect = defect
        with pytest.raises(PagestoreError, match="reply checksum mismatch") as caught:
            database.get_page(KEY, lsn)
    assert caught.value.code == ErrorCode.CORRUPTION


def test_size_is_not_that_of_another_clients_request(cluster, lsn):
    """The proxy replaces a request by the first one with its ID."""
    requests_by_id = {}

    def substitute_request(request, request_id):
        return requests_by_id.setdefault(request_id, request)

    with FrameProxy(cluster, GetSizes, substitute_request) as proxy:
        for relation, block_count in BLOCK_COUNTS.items():
            with Client(cluster.list_seed_addresses(), None) as client:
                database = proxy.call_function(client.open_database, "db")
                assert database.get_block_count(ForkId(relation), lsn) == block_count
    assert len(requests_by_id) >= 2


def test_read_succeeds_once_the_retention_lsn_is_lower(cluster, lsn):
    """The client's first route precedes a recovery of the metadata."""
    is_recovered = False

    def alter_route(route):
        if is_recovered:
            return route
        return dataclasses.replace(route, retention_lsn=lsn + 8, revision=route.revision - 1)

    with (
        FrameProxy(cluster, GetRoute, alter_reply=alter_route) as proxy,
        Client(cluster.list_seed_addresses(), None) as client,
    ):
        database = proxy.call_function(client.open_database, "db")
        assert database.get_route().retention_lsn == lsn + 8
        is_recovered = True
        assert database.get_page(KEY, lsn).is_present
