"""`mount --copy` copies the other pages of a file that has a quarantined one."""

import errno
import os
from types import SimpleNamespace

import pytest

from tests.faults.test_quarantine import create_database, source
from tests.mount.mounting import Mount
from tests.support.cluster import wait_until

pytestmark = pytest.mark.expects_events("corruption_found", "image_failed", "page_not_checked")

__all__ = ["create_database", "source"]

PAGE_SIZE = 8192


def test_copy_continues_after_a_quarantined_page(create_database, source):
    database = create_database()
    database.append_altered_record()
    source.run_sql("INSERT INTO account SELECT repeat('x', 1500) FROM generate_series(1, 1000)")
    lsn = database.append_wal()
    database.append_evidence()
    database.wait_for_quarantine(lsn)
    mounted_database = SimpleNamespace(cluster=database.cluster, name="db")
    with Mount(mounted_database, f"--lsn={lsn}", source.data_directory.parent) as mount:
        mount.start("--copy")
        wait_until(lambda: "copy_retried" in mount.log_path.read_text(), "a pass ends", 600)
        mount.kill()
        mount.start("--local-only")
        path = mount.mount_point / source.run_sql("SELECT pg_relation_filepath('account')")
        with path.open("rb", buffering=0) as file:
            for block in range(1, 200):
                assert b"x" * 1500 in os.pread(file.fileno(), PAGE_SIZE, block * PAGE_SIZE)
            with pytest.raises(OSError, match=os.strerror(errno.EIO)):
                os.pread(file.fileno(), PAGE_SIZE, 0)
