"""The libraries neither drop WAL silently nor refuse the segments of a healthy server."""

import pytest
from pagestore import PagestoreError, cut_wal_chunks

from tests.oracle.sources import insert_note, make_recovery_target, promote_server, wait_for_result
from tests.support.postgres import parse_lsn
from tests.support.sdk_driver import SdkDriver

SEGMENT_SIZE = 1 << 20


def read_segment(server, lsn, timeline=1):
    return (server.wal_directory / f"{timeline:08X}{0:08X}{lsn // SEGMENT_SIZE:08X}").read_bytes()


def append_slices(cluster, library, start_lsn, slices, timeline=0, end_lsn=None):
    """Returns the end of the WAL that the library has taken."""
    if library == "python":
        *_, chunk = cut_wal_chunks(
            b"".join(slices), start_lsn, SEGMENT_SIZE, timeline=timeline, end_lsn=end_lsn
        )
        return chunk.start_lsn + len(chunk.content)
    cluster.run("database", "create", "db", "--shards=1")
    with SdkDriver(cluster, "db") as driver:
        driver.run_command(f"open_writer {timeline}")
        return [driver.append_bytes(content, end_lsn) for content in slices][-1]


@pytest.mark.parametrize("library", ["cpp", "python"])
@pytest.mark.parametrize("has_padding", [True, False], ids=["control", "no_padding"])
def test_wal_in_place_of_switch_padding_is_not_dropped(sources, library, has_padding):
    primary = sources.start_primary()
    primary.run_sql("SELECT pg_switch_wal()")
    insert_note(primary, "first")
    switch_lsn = parse_lsn(primary.run_sql("SELECT pg_switch_wal()"))
    commit_lsn = parse_lsn(insert_note(primary, "second"))
    first_size = SEGMENT_SIZE if has_padding else switch_lsn % SEGMENT_SIZE
    slices = [
        read_segment(primary, switch_lsn)[:first_size],
        read_segment(primary, commit_lsn)[: commit_lsn % SEGMENT_SIZE],
    ]
    start_lsn = switch_lsn - switch_lsn % SEGMENT_SIZE
    try:
        end_lsn = append_slices(sources.cluster, library, start_lsn, slices)
    except PagestoreError:
        assert not has_padding
        return
    assert end_lsn == commit_lsn


@pytest.mark.parametrize("library", ["cpp", "python"])
@pytest.mark.parametrize("row_count", [0, 5000], ids=["control", "recycled"])
def test_unfinished_segment_of_a_promoted_server_is_accepted(sources, library, row_count):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    target_lsn = insert_note(primary, "common")
    if row_count:
        primary.run_sql("SELECT pg_switch_wal()")
        primary.run_sql(f"CREATE TABLE filler AS SELECT generate_series(1, {row_count})")
    lsn = insert_note(primary, "abandoned")
    standby = sources.start_standby(backup_directory, primary, make_recovery_target(target_lsn))
    wait_for_result(standby, f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'", "t")
    wait_for_result(standby, "SELECT pg_get_wal_replay_pause_state()", "paused")
    primary.crash()
    promote_server(standby)
    standby.run_sql("CHECKPOINT; SELECT pg_switch_wal()")
    commit_lsn = parse_lsn(insert_note(standby, "new"))
    content = read_segment(standby, commit_lsn, timeline=2)
    start_lsn = commit_lsn - commit_lsn % SEGMENT_SIZE
    assert (
        append_slices(sources.cluster, library, start_lsn, [content], 2, commit_lsn) == commit_lsn
    )


@pytest.mark.parametrize("library", ["cpp", "python"])
def test_records_after_zeros_in_the_last_page_are_not_dropped(sources, library):
    primary = sources.start_primary()
    primary.run_sql("SELECT pg_switch_wal()")
    damage_offset = parse_lsn(insert_note(primary, "first")) % SEGMENT_SIZE
    commit_lsn = [parse_lsn(insert_note(primary, "later")) for _ in range(10)][-1]
    content = bytearray(read_segment(primary, commit_lsn))
    content[damage_offset : damage_offset + 512] = bytes(512)
    with pytest.raises(PagestoreError):
        append_slices(sources.cluster, library, commit_lsn - commit_lsn % SEGMENT_SIZE, [content])
