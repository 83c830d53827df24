"""Evidence behind a large backlog of images is checked without a read of its page."""

import pytest

from tests.faults.test_quarantine import (
    create_database,
    kill_shard_servers,
    source,
    wait_for_publication,
)
from tests.faults.test_quarantine_reporting import GAUGE_NAME
from tests.faults.test_recovery_with_damage import request_flush
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]

IMAGE_COUNT = 20000


def append_evidence_after_many_images(database):
    """Returns an LSN at which the selected page contradicts the last of the images."""
    database.source.run_sql(f"""
        CREATE TABLE filler (note text) WITH (fillfactor = 10);
        INSERT INTO filler SELECT repeat('x', 450) FROM generate_series(1, {IMAGE_COUNT})""")
    lsn = database.append_altered_record()
    assert database.read_page_state(lsn) == "altered"
    database.source.run_sql("CHECKPOINT; SELECT count(*) FROM filler; SELECT count(*) FROM account")
    assert database.read_page_state(database.append_wal()) == "intact"
    return lsn


def test_background_verifier_reaches_evidence_after_many_images(create_database):
    database = create_database()
    cluster = database.cluster
    lsn = append_evidence_after_many_images(database)
    wait_until(lambda: cluster.sum_metric(GAUGE_NAME) > 0, "the page is quarantined")
    assert database.read_page_state(lsn) == "quarantined"


@pytest.mark.parametrize("restarts", [False, True])
def test_scrub_reports_evidence_after_many_images(create_database, restarts):
    database = create_database(holds_verifier=True)
    cluster = database.cluster
    lsn = append_evidence_after_many_images(database)
    request_flush(cluster)
    wait_for_publication(cluster, lsn)
    if restarts:
        kill_shard_servers(cluster)
        cluster.start()
    result = cluster.run("scrub", "db", "--rate-mib=1000", check=False)
    assert result.returncode == 1 and b"evidence=hint_image" in result.stdout
    assert database.read_page_state(lsn) == "quarantined"


def test_scrub_reports_evidence_in_the_log_of_a_restarted_shard(create_database):
    database = create_database(holds_verifier=True)
    cluster = database.cluster
    database.append_altered_record()
    kill_shard_servers(cluster)
    database.append_evidence()
    cluster.start()
    result = cluster.run("scrub", "db", "--rate-mib=1000", check=False)
    assert result.returncode == 1 and b"evidence=hint_image" in result.stdout
