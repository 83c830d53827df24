"""A quarantined FSM page is never read, and prevents no data directory."""

import pytest

from tests.faults.test_quarantine import (
    append_altered_prune,
    create_database,
    read_fsm_leaf,
    source,
)
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, grant_to_server_user

__all__ = ["create_database", "source"]


def quarantine_leaf(database, is_vacuumed):
    """Returns an LSN at which only the FSM is refused. Without a VACUUM, that includes its size."""
    append_altered_prune(database)
    if is_vacuumed:
        database.source.run_sql(
            "VACUUM account; BEGIN; DELETE FROM account WHERE note = 'third'; ROLLBACK"
        )
    lsn = database.append_evidence()
    wait_until(lambda: b"is quarantined" in read_fsm_leaf(database, lsn).stderr, "the leaf fails")
    return lsn


@pytest.mark.parametrize("is_vacuumed", [False, True], ids=["size", "leaf"])
def test_restore_omits_a_quarantined_fsm_key(create_database, source, is_vacuumed, tmp_path):
    database = create_database()
    cluster, lsn_option = database.cluster, f"--lsn={quarantine_leaf(database, is_vacuumed)}"
    directory = source.data_directory.parent / "restored"
    result = cluster.run("restore", "db", lsn_option, f"--output-directory={directory}")
    assert b"fsm_omitted" in result.stderr
    grant_to_server_user(directory)
    script = """
        INSERT INTO account SELECT repeat('z', 1000) FROM generate_series(1, 20);
        VACUUM account;
        SELECT md5(string_agg(note, ',' ORDER BY note)) FROM account"""
    with PostgresServer(directory) as server:
        server.start()
        assert server.run_sql(script) == source.run_sql(script)
    output_option = f"--output-directory={tmp_path / 'export'}"
    result = cluster.run("export", "db", lsn_option, output_option, check=False)
    assert result.returncode == 1 and b"is quarantined" in result.stderr
