"""wal append on the corner cases of a stock server's WAL stream."""

import shutil

import pytest

from tests.oracle.recording import Recording, run_workloads
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, format_lsn

SEGMENT_SIZE = 1 << 20
SMALL_SEGMENTS = ("--wal-segsize=1",)
WORKLOAD = """
CREATE TABLE IF NOT EXISTS items (id int, label text);
INSERT INTO items SELECT id, md5(id::text) FROM generate_series(1, 20000) id;
DELETE FROM items WHERE id % 3 = 0;
VACUUM items;
"""


def get_segment_name(lsn):
    return f"00000001{lsn >> 32:08X}{(lsn & 0xFFFFFFFF) // SEGMENT_SIZE:08X}"


def overwrite_bytes(wal_directory, lsn, content):
    with (wal_directory / get_segment_name(lsn)).open("r+b") as file:
        file.seek(lsn % SEGMENT_SIZE)
        file.write(content)


@pytest.fixture
def server(start_server):
    return start_server({}, SMALL_SEGMENTS)


@pytest.fixture
def database(server, create_database):
    return create_database(Recording.start(server), 4, 7)


@pytest.mark.parametrize("segment_size_mb", [1, 64])
def test_segment_sizes(start_server, create_database, segment_size_mb):
    server = start_server({}, [f"--wal-segsize={segment_size_mb}"])
    database = create_database(Recording.start(server), 4, 7)
    server.run_sql(f"{WORKLOAD} SELECT pg_switch_wal(); {WORKLOAD}")
    database.ingest_and_compare([server.mark_lsn()])


def test_resumes_at_a_segment_switch_near_a_page_boundary(server, database):
    # The switch record ends at the boundary, crosses it, or is the first record after it.
    for page_offset in (8192 - 24, 8192 - 8, 24):
        server.run_sql(
            f"""{WORKLOAD}
            DO $$ BEGIN
                WHILE (pg_current_wal_insert_lsn() - '0/0') % 8192 <> {page_offset} LOOP
                    PERFORM pg_logical_emit_message(false, '', repeat('x', (random() * 64)::int));
                END LOOP;
                PERFORM pg_switch_wal();
            END $$"""
        )
        lsn = server.mark_lsn()
        database.append(lsn)
        assert database.get_commit_lsn() % SEGMENT_SIZE == 0
    database.compare_with_recovery(lsn)


def test_record_of_100_megabytes(server, database):
    server.run_sql(f"SELECT pg_logical_emit_message(true, '', repeat('x', 100 << 20)); {WORKLOAD}")
    database.ingest_and_compare([server.mark_lsn()])


def test_overwritten_continuation_record(server, database):
    server.run_sql(WORKLOAD)
    start_lsn = server.mark_lsn()
    server.run_sql(f"SELECT pg_logical_emit_message(true, '', repeat('x', {3 * SEGMENT_SIZE}))")
    server.crash()
    for path in server.wal_directory.glob("00000001*"):
        if path.name >= get_segment_name(start_lsn + 2 * SEGMENT_SIZE):
            path.unlink()
    with pytest.raises(RuntimeError, match="beyond the end of the WAL.*is missing"):
        database.append(start_lsn + 3 * SEGMENT_SIZE)
    assert database.get_commit_lsn() > start_lsn

    server.start()
    server.run_sql(WORKLOAD)
    lsn = server.mark_lsn()
    _, line = postgres.find_record(server.wal_directory, start_lsn, "--rmgr=XLOG")
    assert "OVERWRITE_CONTRECORD" in line
    database.ingest_and_compare([lsn])


def test_source_that_crashed_and_restarted(server, database):
    for _ in range(2):
        server.run_sql(f"{WORKLOAD} CREATE UNLOGGED TABLE IF NOT EXISTS cache AS TABLE items")
        # The session ends before its commit, and may leave its last records unwritten.
        server.run_sql("BEGIN; CREATE TABLE orphan AS TABLE items")
        server.crash()
        database.append()
        server.start()
    database.ingest_and_compare([server.mark_lsn()])


def test_timeline_switch(server, database, create_database, scratch_directory):
    server.run_sql(WORKLOAD)
    fork_lsn = server.mark_lsn()
    server.run_sql(WORKLOAD)
    server.stop()
    recording = database.recording
    diverged_database = create_database(recording, 1, 7)
    diverged_database.append()
    database.append(fork_lsn - 100000)

    promoted_directory = scratch_directory / "promoted"
    postgres.recover_to_lsn(
        recording.backup_directory, server.wal_directory, fork_lsn, promoted_directory
    )
    with PostgresServer(promoted_directory) as promoted:
        promoted.start()
        promoted.run_sql(f"UPDATE items SET label = 'promoted'; {WORKLOAD}")
        lsn = promoted.mark_lsn()
    for path in promoted.wal_directory.glob("00000002*"):
        shutil.copy(path, server.wal_directory)
    postgres.grant_to_server_user(server.wal_directory)

    database.ingest_and_compare([lsn])
    with pytest.raises(RuntimeError, match="diverged history"):
        diverged_database.append()


def test_append_is_idempotent(server, database):
    server.run_sql(WORKLOAD)
    lsn = server.mark_lsn()
    server.stop()
    assert database.append(lsn)["record_count"] > 20000
    assert database.append(lsn)["record_count"] == 0
    assert database.append(lsn - 100000)["record_count"] == 0
    assert database.append()["record_count"] > 0
    assert database.append()["record_count"] == 0
    with pytest.raises(RuntimeError, match="beyond the end of the WAL"):
        database.append(lsn + SEGMENT_SIZE)
    database.compare_with_recovery(lsn)


def test_append_resumes_after_crashes_of_itself_and_of_servers(server, database):
    run_workloads(server, is_concurrent=True)
    lsns = database.recording.sample_lsns(server.mark_lsn(), count=1, seed=1)
    server.stop()
    cluster = database.cluster
    arguments = ["wal", "append", database.name, f"--wal-directory={server.wal_directory}"]

    def start_append_until_progress():
        commit_lsn = database.get_commit_lsn()
        process = cluster.start_command(*arguments)
        wait_until(
            lambda: process.poll() is not None or database.get_commit_lsn() > commit_lsn,
            "the log grows",
        )
        return process

    start_append_until_progress().kill()
    process = start_append_until_progress()
    victims = [cluster.show_database(database.name)["log"]["leader"], "shard-1"]
    cluster.kill_node(*victims)
    for name in victims:
        cluster.start_node(name)
    assert process.wait(postgres.TIMEOUT_SECONDS) == 0, process.stderr.read()
    database.ingest_and_compare(lsns)


def test_foreign_wal_is_refused(start_server, database):
    foreign_server = start_server({}, SMALL_SEGMENTS)
    foreign_server.run_sql(WORKLOAD)
    commit_lsn = database.get_commit_lsn()
    with pytest.raises(RuntimeError, match=f"{format_lsn(commit_lsn)}.*another cluster"):
        database.append(wal_directory=foreign_server.wal_directory)
    assert database.get_commit_lsn() == commit_lsn


def remove_segment(directory, lsn):
    (directory / get_segment_name(lsn)).unlink()


def truncate_segment(directory, lsn):
    with (directory / get_segment_name(lsn)).open("r+b") as file:
        file.truncate(4000)


def write_version_16_magic(directory, lsn):
    overwrite_bytes(directory, lsn, (0xD113).to_bytes(2, "little"))


def tear_record(directory, lsn):
    record_lsn = postgres.find_record(directory, lsn + 1000)[0]
    overwrite_bytes(directory, record_lsn + 24, bytes(512))


@pytest.mark.parametrize(
    ("damage", "cause"),
    [
        (remove_segment, "is missing"),
        (truncate_segment, "has no WAL at offset 4000"),
        (write_version_16_magic, "PostgreSQL 16"),
        (tear_record, "torn or corrupt record"),
    ],
)
def test_damage_is_refused_after_the_records_before_it(
    server, database, scratch_directory, damage, cause
):
    server.run_sql(WORKLOAD * 2)
    lsn = server.mark_lsn()
    server.stop()
    damaged_directory = shutil.copytree(server.wal_directory, scratch_directory / "damaged")
    postgres.grant_to_server_user(damaged_directory)
    damaged_lsn = (lsn // SEGMENT_SIZE - 2) * SEGMENT_SIZE
    damage(damaged_directory, damaged_lsn)

    with pytest.raises(RuntimeError, match=cause) as failure:
        database.append(lsn, damaged_directory)
    commit_lsn = database.get_commit_lsn()
    assert format_lsn(commit_lsn) in str(failure.value)
    assert abs(commit_lsn - damaged_lsn) < 16384
    database.ingest_and_compare([lsn])
