"""A follower that a timeline history refuses drops the slot of its earlier attempt."""

import pytest

from tests.oracle.sources import (
    insert_note,
    promote_server,
    read_failure,
    wait_for_replay,
    wait_for_result,
)
from tests.support.open_bugs import check_promise


@pytest.mark.parametrize(
    ("has_manifest", "is_retried"),
    [(False, True), (True, False), (True, True)],
)
def test_refused_follower_leaves_no_slot(sources, has_manifest, is_retried):
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    proxy, backup_directory = sources.start_proxy(primary), sources.make_path()
    options = ["-cfast", "-N", "-Xnone", f"-D{backup_directory}"]
    options += [] if has_manifest else ["--no-manifest"]
    backup = sources.start_program("pg_basebackup", "-d", proxy.conninfo, *options)
    assert proxy.has_paused.wait(120)
    wait_for_replay(standby, insert_note(primary, "common"))
    standby.run_sql("ALTER SYSTEM SET primary_conninfo = ''")
    standby.run_sql("SELECT pg_reload_conf()")
    wait_for_result(standby, "SELECT count(*) FROM pg_stat_wal_receiver", "0")
    proxy.may_resume.set()
    assert backup.wait(120) == 0
    sources.import_backup(backup_directory)

    if is_retried:
        follower = sources.start_follower(standby)
        assert any("before the base backup's end" in line for line in follower.stderr)
        promote_server(standby)
    else:
        promote_server(standby)
        follower = sources.start_follower(standby)
    errors = read_failure(follower)
    assert "diverged history" in errors
    slot_names = standby.run_sql("SELECT slot_name FROM pg_replication_slots")
    check_promise(not slot_names, f"the refused server keeps {slot_names=}: {errors}")
