"""Bit rot in the unnamed file to which a shard server spills barriers."""

import contextlib
import os
import random
from functools import partial
from pathlib import Path

from pagestore import PagestoreError, Relation

from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise
from tests.support.wal_generator import WalGenerator, make_key


def find_spill_file(node):
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path).startswith(f"{node.data_directory}/#") and path.stat().st_size:
                return path
    return None


def test_shard_server_survives_damaged_spilled_barriers(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=128")
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster, 120).open_database("db")
    writer, wal, generator, keys = database.open_writer(), WalGenerator(), random.Random(1), []
    for transaction_id in range(1000, 1120):
        relations = [Relation(*generator.sample(range(20000, 2**31), 3)) for _ in range(5000)]
        for relation in relations[:10]:
            keys.append(make_key(0, relation))
            wal.append_page_image(keys[-1])
        wal.append_commit(transaction_id, relations)
        writer.append(wal.take_chunk())
    cluster.run("database", "branch", "child", "--from=db")  # Flushes the shard.
    cluster.restart_node("shard-1")
    assert not database.get_page(keys[0], wal.end_lsn).is_present
    node, reader = cluster.get_node("shard-1"), create_client(cluster, 10).open_database("db")

    with wait_until(lambda: find_spill_file(node), "barriers are spilled").open("r+b") as file:
        descriptor = file.fileno()
        for offset in range(100, os.fstat(descriptor).st_size, 4096):
            os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 1]), offset)

    def try_read(batch):
        check_promise(cluster.get_node("shard-1").pid == node.pid, "the shard server has aborted")
        with contextlib.suppress(PagestoreError):
            return reader.get_pages(batch, wal.end_lsn)
        return None

    for index in range(0, len(keys), 100):
        pages = wait_until(partial(try_read, keys[index : index + 100]), "a read succeeds", 120)
        assert not any(page.is_present for page in pages)
