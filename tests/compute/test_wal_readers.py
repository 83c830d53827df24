"""Several readers of older WAL in one server."""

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
