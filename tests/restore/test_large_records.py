"""Records of a stock server that exceed one append."""

from pathlib import Path

from tests.oracle.recording import Recording
from tests.restore.restoring import restore_to_lsn
from tests.support.cluster import wait_until

# Each statement logs the row's uncompressed value as its replica identity.
OLD_ROWS = """
CREATE TABLE documents (id int, body text);
ALTER TABLE documents REPLICA IDENTITY FULL, ALTER body SET STORAGE EXTERNAL;
INSERT INTO documents VALUES (1, repeat('a', 20000000)), (2, repeat('b', 6000000));
UPDATE documents SET id = 3 WHERE id = 1;
DELETE FROM documents WHERE id = 2;
"""
# The last record of each such transaction has more than 4 MiB of subtransactions.
SUBTRANSACTIONS = """
BEGIN;
DO $$ BEGIN
    FOR id IN 1..1100000 LOOP
        BEGIN INSERT INTO items VALUES (id); EXCEPTION WHEN OTHERS THEN NULL; END;
    END LOOP;
END $$;
DROP TABLE dropped;
"""


def read_peak_memory_mib(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def test_follower_passes_a_message_of_270_megabytes(start_server, create_database):
    server = start_server()
    database = create_database(Recording.start(server), 2, 7)
    cluster = database.cluster
    log_servers = [node for node in cluster.list_nodes() if node.name.startswith("log-")]
    assert len(log_servers) == 3
    previous_peaks = [read_peak_memory_mib(node) for node in log_servers]
    follower = cluster.start_command("wal", "follow", database.name, f"--source={server.conninfo}")
    server.run_sql("SELECT pg_logical_emit_message(true, 'outbox', repeat('x', 270000000))")
    server.run_sql("CREATE TABLE orders AS SELECT 1")
    lsn = server.mark_lsn()
    wait_until(lambda: follower.poll() or database.get_commit_lsn() > lsn, "the message is saved")
    assert follower.poll() is None, follower.stderr.read()
    for node, previous_peak in zip(log_servers, previous_peaks, strict=True):
        assert read_peak_memory_mib(node) - previous_peak < 256
    database.compare_with_recovery(lsn)


def test_restores_old_rows_and_a_large_prepared_transaction(
    start_server, create_database, scratch_directory
):
    server = start_server({"wal_level": "logical"})
    server.run_sql("CREATE TABLE items (id int); CREATE TABLE dropped (id int)")
    database = create_database(Recording.start(server), 2, 7)
    server.run_sql(f"{OLD_ROWS} {SUBTRANSACTIONS} PREPARE TRANSACTION 'large'")
    prepared_lsn = server.mark_lsn()
    server.run_sql("COMMIT PREPARED 'large'")
    committed_lsn = server.mark_lsn()
    database.append(committed_lsn)
    database.restart_cluster()
    database.compare_with_recovery(committed_lsn)

    for lsn, script in ((prepared_lsn, "COMMIT PREPARED 'large';"), (committed_lsn, "")):
        with restore_to_lsn(database, lsn, scratch_directory / str(lsn)) as restored:
            restored.start()
            assert restored.run_sql(f"{script} SELECT count(*) FROM items") == "1100000"
            assert restored.run_sql("SELECT id, length(body) FROM documents") == "3|20000000"
            assert restored.run_sql("SELECT to_regclass('dropped')") == ""
