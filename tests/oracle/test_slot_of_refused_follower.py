"""A follower whose source diverges within the base backup leaves the slots as they were."""

from tests.oracle.sources import DATABASE_NAME, insert_note, promote_server, wait_for_replay
from tests.oracle.test_source_history import check_refusal


def test_refused_follower_drops_only_a_slot_that_it_has_created(sources):
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    proxy, backup_directory = sources.start_proxy(primary), sources.make_path()
    options = ["-cfast", "-N", "-Xnone", "--no-manifest", f"-D{backup_directory}"]
    backup = sources.start_program("pg_basebackup", "-d", proxy.conninfo, *options)
    assert proxy.has_paused.wait(120)
    wait_for_replay(standby, insert_note(primary, "common"))
    promote_server(standby)
    proxy.may_resume.set()
    assert backup.wait(120) == 0
    sources.import_backup(backup_directory)

    check_refusal(sources, standby, "follow")
    assert standby.run_sql("SELECT count(*) FROM pg_replication_slots") == "0"
    standby.run_sql(
        f"SELECT pg_create_physical_replication_slot('pagestore_{DATABASE_NAME}', true)"
    )
    check_refusal(sources, standby, "follow")
    assert standby.run_sql("SELECT count(*) FROM pg_replication_slots") == "1"
