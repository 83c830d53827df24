"""Sources whose LSNs coincide with those of another history, or lie at a segment's start."""

import pytest

from tests.oracle.sources import insert_note, make_recovery_target, promote_server, wait_for_result
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import parse_lsn


def test_diverged_copy_is_refused_after_a_checkpoint_during_the_import(sources):
    primary = sources.start_primary()
    primary.run_sql("CREATE TABLE other_event (note text); SELECT pg_switch_wal()")
    primary.stop()
    other = sources.start_copy(primary.data_directory)
    primary.start()
    insert_note(primary, "primary")
    proxy = sources.start_proxy(primary)
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    primary.run_sql("CHECKPOINT")
    proxy.may_resume.set()
    assert command.wait(120) == 0
    insert_note(other, "other_before")
    sources.take_backup(other)
    other.run_sql("INSERT INTO other_event VALUES ('other_after')")

    result = sources.run_command("wal append", *other.get_wal_options(), check=False)
    query = "SELECT note FROM event UNION ALL SELECT note FROM other_event"
    assert b"diverged history" in result.stderr, sources.query_restore(query)


def test_switch_record_does_not_identify_a_history(sources):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    first = sources.start_standby(backup_directory, primary)
    settings = {"synchronous_standby_names": "pagestore"}
    second = sources.start_standby(backup_directory, primary, settings)
    sources.import_backup(backup_directory)
    primary.stop()
    for server in (first, second):
        promote_server(server)
        server.run_sql("CHECKPOINT")
    insert_note(first, "first_value")  # Has the size of "synchronous".
    switch_lsn = parse_lsn(first.run_sql("SELECT pg_switch_wal()"))
    commit = sources.start_synchronous_commit(second)
    second.run_sql("SELECT pg_switch_wal(); CHECKPOINT")
    sources.append_wal(first.wal_directory, f"--until-lsn=0/{(switch_lsn | 0xFFFFF) + 1:X}")

    follower = sources.start_follower(second)
    wait_until(lambda: follower.poll() or commit.poll() is not None, "the follower acts")
    assert commit.poll() is None or sources.query_restore() == "synchronous"


def diverge_before_equal_switches(sources):
    """Imports a primary. Returns it, a copy with another note, and the LSN after both switches."""
    primary = sources.start_primary({"autovacuum": "off"})
    sources.import_backup(sources.take_backup(primary))
    primary.stop()

    def insert_and_switch(server, note):
        query = f"INSERT INTO event VALUES ('{note}'); SELECT pg_switch_wal()"
        return parse_lsn(server.run_sql(query))

    other = sources.start_copy(primary.data_directory)
    switch_lsn = insert_and_switch(other, "other")
    insert_note(other, "later")
    primary.start()
    assert insert_and_switch(primary, "first") == switch_lsn
    return primary, other, f"0/{(switch_lsn | 0xFFFFF) + 1:X}"


@pytest.mark.parametrize("has_entry_boundary", [False, True])
def test_branch_after_a_switch_refuses_a_diverged_source(sources, has_entry_boundary):
    primary, other, lsn = diverge_before_equal_switches(sources)
    if has_entry_boundary:
        sources.append_wal(primary.wal_directory, f"--until-lsn={lsn}")
    sources.append_wal(primary.wal_directory, f"--until-lsn={insert_note(primary, 'later')}")
    sources.cluster.run("database", "branch", "copy", "--from=shop", f"--lsn={lsn}")
    append = [
        "wal",
        "append",
        "copy",
        f"--database-id={sources.cluster.show_database('copy')['id']}",
    ]

    result = sources.cluster.run(*append, *other.get_wal_options(), check=False)
    assert b"diverged history" in result.stderr
    sources.cluster.run(*append, *primary.get_wal_options())


@open_bug("bug-diverged-wal-accepted-after-switch")
def test_diverged_source_without_the_segment_of_the_switch_is_refused(sources):
    primary, other, lsn = diverge_before_equal_switches(sources)
    sources.append_wal(primary.wal_directory, f"--until-lsn={lsn}")
    first_name = other.run_sql(f"SELECT pg_walfile_name('{lsn}'::pg_lsn + 1)")
    for path in other.wal_directory.glob("[0-9A-F]" * 24):
        if path.name < first_name:
            path.unlink()

    result = sources.run_command("wal append", *other.get_wal_options(), check=False)
    check_promise(result.returncode == 1, "the diverged WAL is appended")


def test_append_ignores_segments_that_a_promotion_has_renumbered(sources):
    segment_count = 8
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    target_lsn = insert_note(primary, "common")
    for _ in range(segment_count):
        primary.run_sql("SELECT pg_switch_wal()")
        lsn = insert_note(primary, "abandoned")
    standby = sources.start_standby(backup_directory, primary, make_recovery_target(target_lsn))
    wait_for_result(standby, f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'", "t")
    wait_for_result(standby, "SELECT pg_get_wal_replay_pause_state()", "paused")
    primary.crash()
    promote_server(standby)
    sources.import_backup(backup_directory)
    errors = []
    for _ in range(segment_count):
        insert_note(standby, "new")
        standby.run_sql("SELECT pg_switch_wal()")
        options = standby.get_wal_options()
        if (result := sources.run_command("wal append", *options, check=False)).returncode:
            errors.append(result.stderr.decode())
    assert not errors


def test_page_is_readable_at_the_insert_lsn_when_the_log_lags(sources):
    primary = sources.start_primary()
    sources.import_backup(sources.take_backup(primary))
    sources.append_wal(primary.wal_directory)
    insert_note(primary, "first")
    relation = primary.run_sql("SELECT '1663/5/' || pg_relation_filenode('event')")
    lsn = primary.run_sql("SELECT pg_switch_wal(); SELECT pg_current_wal_insert_lsn()").split()[1]
    primary.crash()
    metric_name = "pagestore_shard_replay_waits_total"
    wait_count = sources.cluster.sum_metric(metric_name)
    options = [f"--relation={relation}", f"--lsn={lsn}"]
    command = sources.cluster.start_command("page", "size", "shop", *options)
    wait_until(lambda: sources.cluster.sum_metric(metric_name) > wait_count, "the read waits")
    sources.append_wal(primary.wal_directory)
    assert command.wait(120) == 0, command.stderr.read()
