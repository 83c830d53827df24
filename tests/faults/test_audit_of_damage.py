"""`audit` must exit with status 1 if a key that the retained log touches is unreadable."""

import json

import pytest
from pagestore import PagestoreError, parse_lsn

from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.stored_objects import flip_bit, list_objects, wait_for_log_removal
from tests.support.wal_generator import WalGenerator, make_key


@pytest.mark.parametrize("flips_bit", [True, False])
def test_audit_reports_a_page_that_is_unreadable_in_its_whole_window(
    start_cluster, create_client, flips_bit
):
    # This budget gives archive objects of 1 MiB, so the log is released early.
    cluster = start_cluster(
        *SIZE_OPTIONS, "--memory-mib=256", "--log-server-options=memory-mib=128"
    )
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    writer = database.open_writer()
    for block in range(256):
        wal.append_page_image(make_key(block))
    writer.append(wal.take_chunk())
    wal.append_page_image(make_key(1000))  # The last entry is never released.
    writer.append(wal.take_chunk())
    wait_until(
        lambda: (
            parse_lsn(cluster.show_database("db")["retention_lsn"]) >= wal.end_lsn
            and database.get_log_status().first_index > 1
        ),
        "the log is released",
    )
    wait_for_log_removal(cluster, database.get_log_status().first_index)
    cluster.run("database", "set-retention", "db", "--retention=86400")
    key = make_key(7)
    stored_bytes = wal.pages[key][4000:4032]
    wal.append_page_delta(key)
    lsn = writer.append(wal.take_chunk())

    cluster.kill_node("shard-1")
    for path in list_objects(cluster, "layer") if flips_bit else []:
        if (offset := path.read_bytes().find(stored_bytes)) >= 0:
            flip_bit(path, offset)
    cluster.start_node("shard-1")
    if flips_bit:
        with pytest.raises(PagestoreError, match="corruption"):
            database.get_pages([key], lsn)

    result = cluster.run("--json", "audit", "db", check=False)
    unreadable_key_count = json.JSONDecoder().raw_decode(result.stdout.decode())[0][
        "unreadable_key_count"
    ]
    assert (result.returncode, unreadable_key_count) == ((1, 1) if flips_bit else (0, 0))
