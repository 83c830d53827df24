"""A recovery of etcd loses neither a finding nor unchecked evidence."""

import pytest

from tests.faults.test_quarantine import VERIFIER_HOOK, create_database, source
from tests.faults.test_recovery_sources import lose_etcd
from tests.faults.test_recovery_with_damage import request_flush

__all__ = ["create_database", "source"]


def recover_without_caches(cluster):
    lose_etcd(cluster)
    cluster.erase_disk("shard-1")
    cluster.run("metadata", "recover")


@pytest.mark.parametrize("is_split", [False, True])
def test_finding_that_only_the_log_has_survives(create_database, is_split):
    database = create_database(holds_verifier=True)
    cluster = database.cluster
    cluster.deactivate_hook(VERIFIER_HOOK)
    lsn = database.append_altered_record()
    request_flush(cluster)
    if is_split:
        cluster.run("shard", "split", "db", "--shard=1")
    assert database.read_page_state(lsn) == "altered"
    cluster.kill_node("etcd-1")
    database.read_page_state(database.append_evidence())
    database.wait_for_quarantine(lsn)
    cluster.activate_hook(VERIFIER_HOOK)  # The failure must not be found a second time.
    for _ in range(2):
        recover_without_caches(cluster)
        assert database.read_page_state(lsn) == "quarantined"


def test_flushed_evidence_is_checked_after_a_recovery(create_database):
    database = create_database(holds_verifier=True)
    lsn = database.append_altered_record()
    database.append_evidence()
    request_flush(database.cluster)
    recover_without_caches(database.cluster)
    database.cluster.deactivate_hook(VERIFIER_HOOK)
    database.wait_for_quarantine(lsn)
