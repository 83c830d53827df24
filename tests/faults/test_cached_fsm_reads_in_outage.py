"""FSM reads that wait for S3 must not block those that the cache can answer."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from pagestore import Fork, PageKey, Relation

from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.wal_generator import WalGenerator, make_key

COLD_KEYS = [PageKey(Relation(1663, 5, 20000 + index), Fork.FSM, 2) for index in range(200)]
CACHED_KEY = PageKey(Relation(1663, 5, 30000), Fork.FSM, 2)


def test_cached_fsm_page_is_readable_in_an_outage(minio, start_cluster, create_client, monkeypatch):
    reader_count = len(COLD_KEYS)
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    sizes = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"]
    cache_option = "--shard-server-options=disk-cache-mib=1"
    cluster = start_cluster(*sizes, cache_option, f"--object-store={minio.bucket_url}")
    cluster.run("database", "create", "db", "--shards=1")
    database, generator = create_client(cluster).open_database("db"), WalGenerator()
    writer = database.open_writer()
    for key in [*COLD_KEYS, CACHED_KEY]:
        for block in range(200):
            generator.append_heap_insert(key.relation, block, 1)
        generator.append_page_image(key)
        for block in range(8):
            generator.append_page_image(make_key(block, key.relation))
        lsn = writer.append(generator.take_chunk())
    database.get_page(CACHED_KEY, lsn)
    cluster.signal_nodes(signal.SIGTERM, "shard-1")  # Flushes the shard.
    wait_until(lambda: not cluster.get_node("shard-1").pid, "shard-1 has exited")
    cluster.erase_disk("shard-1")
    cluster.start_node("shard-1")
    expected_page = database.get_page(CACHED_KEY, lsn)
    readers = [create_client(cluster).open_database("db") for _ in range(reader_count)]
    database = create_client(cluster, retry_seconds=3).open_database("db")

    with ThreadPoolExecutor(reader_count) as executor, contextlib.ExitStack() as stack:
        minio.begin_outage("pause")
        stack.callback(minio.end_outage, "pause")
        pairs = zip(readers, COLD_KEYS, strict=False)
        for reader, key in pairs:
            executor.submit(reader.get_page, key, lsn)
        time.sleep(3)
        assert database.get_page(CACHED_KEY, lsn) == expected_page

        # The page cache lacks this version, but its replay needs only local layers.
        generator.append_page_image(CACHED_KEY)
        new_lsn = writer.append(generator.take_chunk())
        replayed_page = database.get_page(CACHED_KEY, new_lsn)
    assert replayed_page != expected_page
    assert database.get_page(CACHED_KEY, new_lsn) == replayed_page
