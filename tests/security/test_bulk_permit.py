"""A writer that never completes a large chunk, beside another database on its log worker."""

import contextlib
import functools

from pagestore import Credentials, PagestoreError
from pagestore.errors import TRANSIENT_CODES
from pagestore.messages import WalChunk

from tests.faults.test_log_limits import PART_BYTES, open_new_writer
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import WalGenerator
from tests.support.wire.connection import ConnectionPool
from tests.support.wire.messages import AppendPart


# The server discards an unfinished chunk after 10 s without a part.
@open_bug("bug-bulk-permit-starvation", is_race=True)
def test_unfinished_chunk_does_not_delay_another_database(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    names = ("holder", "other")
    for name in names:
        open_new_writer(cluster, create_client(cluster), name)
    for name in ("log-2", "log-3"):
        cluster.run("node", "drain", name)  # log-1 then leads both logs.
    routes = [create_client(cluster).open_database(name).get_route() for name in names]
    chunk = WalGenerator().make_chunk(3000)
    pool = ConnectionPool(Credentials.load_directory(cluster.directory / "credentials"))

    def send_part(route, offset):
        part = WalChunk(chunk.start_lsn, chunk.content[offset : offset + PART_BYTES])
        request = AppendPart(route.database_id, route.map.version, 1, 1, offset, False, part)
        try:
            pool.send_request(route.get_leader_address(), request, 60)
        except PagestoreError as error:
            check_promise("another database" not in str(error), str(error))
            if error.code not in TRANSIENT_CODES:
                raise
            return False
        return True

    with contextlib.closing(pool):
        for route in routes:
            for offset in range(0, 19 * PART_BYTES, PART_BYTES):
                wait_until(functools.partial(send_part, route, offset), "the part is staged")
