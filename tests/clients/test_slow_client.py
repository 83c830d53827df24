"""A client that does not read its replies must not block the reads of other clients."""

import contextlib
import time

from pagestore import Credentials, Fork, PageKey

from tests.support.wal_generator import RELATION, WalGenerator, make_key
from tests.support.wire.connection import ConnectionPool
from tests.support.wire.encoder import encode_payload
from tests.support.wire.frames import Frame, encode_frame
from tests.support.wire.messages import GetPages, ReadTarget

FSM_KEY = PageKey(RELATION, Fork.FSM, 2)


def test_slow_client_does_not_block_fsm_reads(cluster, create_client):
    cluster.run("database", "create", "db", "--shards=1")
    database, generator = create_client(cluster).open_database("db"), WalGenerator()
    for block in range(64):
        generator.append_page_image(make_key(block))
    lsn = database.open_writer().append(generator.take_chunk())
    assert database.get_page(make_key(0), lsn).is_present
    database = create_client(cluster, retry_seconds=5).open_database("db")
    route = database.get_route()
    shard = route.map.find_owner(FSM_KEY, lsn)
    target = ReadTarget(route.database_id, shard.id, shard.range, route.map.version, lsn)
    pool = ConnectionPool(Credentials.load_directory(cluster.directory / "credentials"))
    address = route.shards[0].replicas[0].address

    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(pool.open_connection(address))
        content = b""
        for index in range(2, 202):
            keys = [*map(make_key, range(63)), PageKey(RELATION, Fork.FSM, index)]
            payload = encode_payload(GetPages, GetPages(target, keys))
            content += encode_frame(Frame(GetPages.frame_type, index, payload, 30_000_000))
        connection.sendall(content)
        time.sleep(1)
        assert database.get_page(make_key(0), lsn).is_present
        assert not database.get_page(PageKey(RELATION, Fork.FSM, 1), lsn).is_present
