"""`mount --copy` copies a repaired page while an earlier page of its segment stays corrupt."""

import os
import re
from types import SimpleNamespace

import pytest

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.test_quarantine import advance_retention, create_database, source
from tests.mount.mounting import Mount
from tests.mount.test_copy_with_quarantine import PAGE_SIZE
from tests.support.cluster import wait_until
from tests.support.stored_objects import list_objects

pytestmark = pytest.mark.expects_events(
    "corruption_found", "corruption_repaired", "page_not_checked"
)

__all__ = ["create_database", "source"]

REPAIRED_BLOCK = 300  # Shares no layer block with block 0.


def replace_stored_bytes(cluster, original, replacement):
    cluster.kill_node("shard-1", "controller-1")
    for path in cluster.directory.glob("objects/databases/*/log/*/*"):
        path.unlink(missing_ok=True)  # A repair would read the released entries there.
    for path in list_objects(cluster, "layer"):
        path.write_bytes(path.read_bytes().replace(original, replacement))


def test_copy_includes_a_page_that_is_repaired_later(create_database, create_client, source):
    def wait_for_passes(pass_count):
        def count_passes():
            return mount.log_path.read_text().count("copy_retried")

        end_count = count_passes() + pass_count
        wait_until(lambda: count_passes() >= end_count, f"{pass_count=} passes end", 600)

    def has_skipped_page():
        pattern = rf":main:{REPAIRED_BLOCK}\W+block_count\W+1\W+error\W+corruption"
        return re.search(pattern, mount.log_path.read_text())

    source.run_sql("""
        CREATE TABLE account WITH (fillfactor = 10) AS
        SELECT 'intact-' || block || repeat('x', 450) FROM generate_series(0, 399) block""")
    database = create_database(
        FAST_RETENTION_OPTION,
        "--shard-server-options=layer-compression=none",
        "--log-server-options=memory-mib=128",  # Gives archive objects of 1 MiB.
    )
    cluster = database.cluster
    log = create_client(cluster).open_database("db")
    next_index = log.get_log_status().commit_position.index + 1
    for _ in range(2):  # The log is released in whole archive objects and WAL segments.
        source.run_sql("""
            CREATE TABLE IF NOT EXISTS filler (note text);
            INSERT INTO filler SELECT md5(id::text) FROM generate_series(1, 60000) id""")
        database.append_wal()
    lsn = database.append_wal()
    advance_retention(database, lsn)
    wait_until(
        lambda: log.get_log_status().first_index >= next_index, "the base backup is released"
    )
    for block in (0, REPAIRED_BLOCK):
        replace_stored_bytes(cluster, b"intact-%dx" % block, b"broken-%dx" % block)
    cluster.start()
    mounted_database = SimpleNamespace(cluster=cluster, name="db")
    row = b"intact-%dx" % REPAIRED_BLOCK
    with Mount(mounted_database, f"--lsn={lsn}", source.data_directory.parent) as mount:
        mount.start("--copy")
        wait_until(has_skipped_page, "the copy has skipped the page")
        wait_for_passes(1)
        replace_stored_bytes(cluster, b"broken-%dx" % REPAIRED_BLOCK, row)
        cluster.start()
        database.select_page("account", REPAIRED_BLOCK)
        wait_until(lambda: database.read_page_state(lsn) == "intact", "the page is repaired")
        wait_for_passes(2)  # The first can have started before the repair.
        mount.kill()
        mount.start("--local-only")
        path = mount.mount_point / source.run_sql("SELECT pg_relation_filepath('account')")
        with path.open("rb", buffering=0) as file:
            assert row in os.pread(file.fileno(), PAGE_SIZE, REPAIRED_BLOCK * PAGE_SIZE)
