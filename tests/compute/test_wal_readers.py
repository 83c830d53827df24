"""Several readers of older WAL in one server."""

from tests.support.cluster import wait_until

PAGE_SIZE = 8192
SEGMENT_SIZE = 16 << 20


def test_interleaved_readers_fetch_their_ranges_about_once(create_database, start_compute):
    create_database()
    compute = start_compute(autovacuum="off")
    [(name, offset)] = compute.run_sql("select * from pg_walfile_name_offset(pg_current_wal_lsn())")
    assert offset < PAGE_SIZE * 16
    message = "select pg_logical_emit_message(true, '', repeat('x', 20000))"
    compute.run_sql(f"{message} from generate_series(1, 1200)")
    first_count = compute.read_metric("log_reads_total")
    with (compute.mount_point / "pg_wal" / name).open("rb", buffering=0) as file:
        for page_offset in range(0, 2 << 20, PAGE_SIZE):
            for start_offset in (1 << 20, 6 << 20, 11 << 20):
                file.seek(start_offset + page_offset)
                address = int.from_bytes(file.read(PAGE_SIZE)[8:16], "little")
                assert address % SEGMENT_SIZE == start_offset + page_offset
    assert compute.read_metric("log_reads_total") - first_count <= 15


def test_recovery_reads_complete_segments_in_large_requests(create_database, start_compute):
    create_database()
    primary = start_compute(autovacuum="off", max_wal_size="4GB")
    primary.run_sql("create table item (id int, filler text)", "checkpoint")
    replica = start_compute("--read-only", cache_mib=2)
    replica.run_sql("select pg_wal_replay_pause()")
    message = "select pg_logical_emit_message(true, '', repeat('x', 20000))"
    for first_id in range(0, 80_000, 10_000):
        primary.run_sql(
            f"{message} from generate_series(1, 800)",
            "delete from item",
            "vacuum item",  # Truncates the file, whose blocks the next statement uses again.
            f"insert into item select {first_id} + i, repeat('y', 300)"
            " from generate_series(1, 10000) i",
        )
    [(lsn,)] = primary.run_sql("select pg_current_wal_flush_lsn()")

    def wait_for_position(function_name):
        query = f"select {function_name}() >= '{lsn}'"
        wait_until(lambda: replica.run_sql(query) == [(True,)], f"{function_name} reaches {lsn}")

    wait_for_position("pg_last_wal_receive_lsn")
    [(byte_count,)] = replica.run_sql(f"select '{lsn}' - pg_last_wal_replay_lsn()")
    first_count = replica.read_metric("read_requests_total")
    replica.run_sql("select pg_wal_replay_resume()")
    wait_for_position("pg_last_wal_replay_lsn")
    assert replica.read_metric("read_requests_total") - first_count < byte_count / PAGE_SIZE / 2
    replica.drop_kernel_cache()
    assert replica.run_sql("select min(id), count(*) from item") == [(70_001, 10_000)]
    assert replica.read_metric("replacements_total") == 0
