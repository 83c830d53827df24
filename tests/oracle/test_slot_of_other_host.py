"""A refused follower or import drops the slot that it has created, and no other server's."""

import re
import socket

import pytest

from tests.oracle.sources import (
    DATABASE_NAME,
    insert_note,
    promote_server,
    read_failure,
    wait_for_replay,
    wait_for_result,
)
from tests.support.open_bugs import check_promise

SLOT_COUNT_QUERY = "SELECT count(*) FROM pg_replication_slots"


def import_backup_beyond_standby(sources):
    """Returns a primary, and a disconnected standby whose WAL ends within the imported backup."""
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    primary.run_sql(
        f"SELECT pg_create_physical_replication_slot('pagestore_{DATABASE_NAME}', true)"
    )
    proxy, backup_directory = sources.start_proxy(primary), sources.make_path()
    options = ["-cfast", "-N", "-Xnone", "--no-manifest", f"-D{backup_directory}"]
    backup = sources.start_program("pg_basebackup", "-d", proxy.conninfo, *options)
    assert proxy.has_paused.wait(120)
    primary.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 50000)")
    wait_for_replay(standby, insert_note(primary, "common"))
    standby.run_sql("ALTER SYSTEM SET primary_conninfo = ''")
    standby.run_sql("SELECT pg_reload_conf()")
    wait_for_result(standby, "SELECT count(*) FROM pg_stat_wal_receiver", "0")
    proxy.may_resume.set()
    assert backup.wait(120) == 0
    sources.import_backup(backup_directory)
    return primary, standby


def test_refused_follower_keeps_the_slot_of_another_host(sources):
    primary, standby = import_backup_beyond_standby(sources)
    promote_server(standby)
    primary.stop()
    proxy = sources.start_proxy(standby, pause_byte_count=1 << 20)
    conninfo = proxy.conninfo.replace("host=", f"host={primary.socket_directory},")
    follower = sources.cluster.start_command("wal", "follow", DATABASE_NAME, f"--source={conninfo}")
    assert proxy.has_paused.wait(120)
    assert standby.run_sql(SLOT_COUNT_QUERY) == "1"
    primary.start()
    proxy.may_resume.set()
    assert "diverged history" in read_failure(follower)

    slot_counts = [server.run_sql(SLOT_COUNT_QUERY) for server in (primary, standby)]
    check_promise(slot_counts == ["1", "0"], f"primary and refused server have {slot_counts=}")


@pytest.mark.parametrize("is_retried", [False, True])
def test_refused_follower_drops_the_slot_of_its_earlier_attempt(sources, is_retried):
    _, standby = import_backup_beyond_standby(sources)
    if is_retried:
        follower = sources.start_follower(standby)
        assert any("before the base backup's end" in line for line in follower.stderr)
        promote_server(standby)
    else:
        promote_server(standby)
        follower = sources.start_follower(standby)
    assert "diverged history" in read_failure(follower)
    check_promise(standby.run_sql(SLOT_COUNT_QUERY) == "0", "the refused server keeps the slot")


def test_failed_import_keeps_the_slot_of_another_host(sources):
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    promote_server(standby)
    primary.run_sql(
        f"SELECT pg_create_physical_replication_slot('pagestore_{DATABASE_NAME}', true)"
    )
    primary.stop()
    proxy = sources.start_proxy(standby)
    conninfo = proxy.conninfo.replace("host=", f"host={primary.socket_directory},")
    command = sources.start_import(conninfo)
    assert proxy.has_paused.wait(120)
    primary.start()
    command.terminate()
    proxy.may_resume.set()
    read_failure(command)
    assert [server.run_sql(SLOT_COUNT_QUERY) for server in (primary, standby)] == ["1", "0"]


def test_failed_import_drops_its_slot_with_an_address_list(sources):
    primary = sources.start_primary()
    proxy = sources.start_proxy(primary)
    settings = dict(re.findall(r"(\w+)=(\S+)", proxy.conninfo))
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        command = sources.start_import(
            f"{proxy.conninfo} host={settings['host']},localhost hostaddr=,127.0.0.1 "
            f"port={settings.get('port', '')},{refusing_socket.getsockname()[1]}"
        )
        assert proxy.has_paused.wait(120)
        assert primary.run_sql(SLOT_COUNT_QUERY) == "1"
        command.terminate()
        proxy.may_resume.set()
        errors = read_failure(command)
    assert primary.run_sql(SLOT_COUNT_QUERY) == "0", errors
