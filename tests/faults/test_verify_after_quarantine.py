"""`verify` of an LSN at which a page is intact again, after a quarantine at the retention LSN."""

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.test_quarantine import (
    advance_retention,
    create_database,
    source,
    wait_for_stored_failure,
)
from tests.support.open_bugs import check_promise, open_bug

__all__ = ["create_database", "source"]


@open_bug("bug-verify-starts-within-backup", is_race=True)
def test_verify_accepts_a_quarantine_at_the_retention_lsn(create_database):
    database = create_database(FAST_RETENTION_OPTION)
    cluster = database.cluster
    retention_lsn = database.append_altered_record()
    advance_retention(database, retention_lsn)
    cluster.run("database", "set-retention", "db", "--retention=3600")
    end_lsn = database.append_evidence()
    wait_for_stored_failure(cluster)
    assert database.read_page_state(end_lsn) == "intact"
    result = cluster.run("verify", "db", f"--lsn={end_lsn}", check=False)
    check_promise(b"is quarantined" not in result.stderr, result.stderr.decode())
    assert result.returncode == 0, result.stderr.decode()
