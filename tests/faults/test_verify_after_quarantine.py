"""`verify` of an LSN at which a page is intact again, after a quarantine at the retention LSN."""

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.test_quarantine import advance_retention, create_database, read_fsm_leaf, source
from tests.faults.test_quarantine_evidence import append_altered_prune
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]


def release_log(database, lsn):
    """Makes `verify` start from the pages at lsn, the end of the log."""

    def is_released():
        return database.cluster.run_json("verify", "db")["base_lsn"] == lsn

    advance_retention(database, lsn)
    wait_until(is_released, "the start of the log is released")
    database.cluster.run("database", "set-retention", "db", "--retention=3600")


def test_verify_accepts_a_quarantine_at_the_retention_lsn(create_database):
    database = create_database(FAST_RETENTION_OPTION)
    cluster = database.cluster
    retention_lsn = database.append_altered_record()
    release_log(database, retention_lsn)
    end_lsn = database.append_evidence()
    database.wait_for_quarantine(retention_lsn)
    report = cluster.run_json("verify", "db", f"--lsn={end_lsn}")
    assert (report["base_lsn"], report["skipped_forks"]) == (retention_lsn, [])
    result = cluster.run("verify", "db", f"--lsn={retention_lsn}", check=False)
    assert result.returncode == 1 and b"is quarantined" in result.stderr


def test_verify_names_an_fsm_that_is_quarantined_at_the_retention_lsn(create_database, source):
    database = create_database(FAST_RETENTION_OPTION)
    retention_lsn = append_altered_prune(database)
    release_log(database, retention_lsn)
    database.append_evidence()
    wait_until(
        lambda: b"is quarantined" in read_fsm_leaf(database, retention_lsn).stderr,
        "the leaf is refused",
    )
    source.run_sql("VACUUM account")
    report = database.cluster.run_json("verify", "db", f"--lsn={database.append_wal()}")
    assert report["skipped_forks"] == [f"{database.relation}:fsm"]
