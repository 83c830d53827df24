"""`mount --copy` copies a repaired page while an earlier page of its segment stays corrupt."""

import os
from types import SimpleNamespace

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.test_quarantine import advance_retention, create_database, source
from tests.mount.mounting import Mount
from tests.mount.test_copy_with_quarantine import PAGE_SIZE
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.stored_objects import list_objects

__all__ = ["create_database", "source"]

REPAIRED_BLOCK = 300  # Shares no layer block with block 0.


def replace_stored_bytes(cluster, original, replacement):
    cluster.kill_node("shard-1", "controller-1")
    for path in list_objects(cluster, "layer"):
        path.write_bytes(path.read_bytes().replace(original, replacement))


@open_bug("bug-copy-stops-at-corrupt-page", is_race=True)
def test_copy_includes_a_page_that_is_repaired_later(create_database, source):
    def wait_for_passes(pass_count):
        def has_ended():
            text = mount.log_path.read_text()
            return "copy_finished" in text or text.count("copy_retried") >= retry_count

        retry_count = mount.log_path.read_text().count("copy_retried") + pass_count
        wait_until(has_ended, f"{pass_count=} passes end", 600)

    source.run_sql("""
        CREATE TABLE account WITH (fillfactor = 10) AS
        SELECT 'intact-' || block || repeat('x', 450) FROM generate_series(0, 399) block""")
    database = create_database(
        FAST_RETENTION_OPTION, "--shard-server-options=layer-compression=none"
    )
    cluster, lsn = database.cluster, database.append_wal()
    advance_retention(database, lsn)
    for block in (0, REPAIRED_BLOCK):
        replace_stored_bytes(cluster, b"intact-%dx" % block, b"broken-%dx" % block)
    cluster.start()
    mounted_database = SimpleNamespace(cluster=cluster, name="db")
    row = b"intact-%dx" % REPAIRED_BLOCK
    with Mount(mounted_database, f"--lsn={lsn}", source.data_directory.parent) as mount:
        mount.start("--copy")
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
            try:
                assert row in os.pread(file.fileno(), PAGE_SIZE, REPAIRED_BLOCK * PAGE_SIZE)
            except OSError as error:
                check_promise(False, f"block={REPAIRED_BLOCK} is not local: {error}")
