"""A quarantined FSM page fails no read of a mount."""

from types import SimpleNamespace

import pytest

from tests.faults.test_quarantine import create_database, source
from tests.faults.test_restore_without_failed_fsm import quarantine_leaf
from tests.mount.mounting import Mount

pytestmark = pytest.mark.expects_events("corruption_found", "image_failed")

__all__ = ["create_database", "source"]


def test_mount_omits_a_quarantined_fsm_leaf(create_database, source):
    database = create_database()
    lsn = quarantine_leaf(database, is_vacuumed=True)
    mounted_database = SimpleNamespace(cluster=database.cluster, name="db")
    with Mount(mounted_database, f"--lsn={lsn}", source.data_directory.parent) as mount:
        mount.start()
        path = source.run_sql("SELECT pg_relation_filepath('account')")
        assert (mount.mount_point / f"{path}_fsm").read_bytes()[2 * 8192 :] == bytes(8192)
