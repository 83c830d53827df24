"""SIGHUP, /health, and the reports of replication slots that stay on the source."""

import signal
import socket

from tests.oracle.sources import DATABASE_NAME, insert_note
from tests.support.cluster import wait_until
from tests.support.follower import FollowerService

SLOT_QUERY = "SELECT slot_name, active FROM pg_replication_slots"
SLOT_NAME = f"pagestore_{DATABASE_NAME}"


def wait_for_states(service, expected_status, expected_states):
    def has_states():
        status, document = service.fetch_readiness()
        return (status, document["databases"]) == (expected_status, expected_states)

    wait_until(has_states, f"the states are {expected_states}")


def test_service_adds_and_removes_databases_without_a_restart(sources, tmp_path):
    primary = sources.start_primary()
    sources.import_server(primary)
    followed = {"name": DATABASE_NAME, "source": primary.conninfo}
    absent = {"name": "absent", "source": f"host={tmp_path}"}
    service = FollowerService(sources.cluster, [])
    wait_for_states(service, 200, {})
    service.reload([followed])
    sources.wait_for_log(service.process, insert_note(primary, "first"))
    wait_for_states(service, 200, {DATABASE_NAME: "streaming"})
    sender_id = primary.run_sql("SELECT pid FROM pg_stat_replication")

    service.reload([followed, absent])
    wait_for_states(service, 503, {DATABASE_NAME: "streaming", "absent": "failing"})
    assert service.fetch_path("/health") == (200, "ok\n")
    service.reload([{"name": "without a source"}])
    wait_until(lambda: service.fetch_readiness()[1]["has_failed_reload"], "the file is refused")
    sources.wait_for_log(service.process, insert_note(primary, "second"))
    assert primary.run_sql("SELECT pid FROM pg_stat_replication") == sender_id

    service.reload([])
    wait_for_states(service, 200, {})
    assert service.read_metrics() == {}
    assert any(
        f"pg_drop_replication_slot('{SLOT_NAME}')" in line for line in service.process.stderr
    )
    wait_until(lambda: primary.run_sql(SLOT_QUERY) == f"{SLOT_NAME}|f", "the slot is inactive")
    lsn = insert_note(primary, "third")
    service.reload([followed])
    sources.wait_for_log(service.process, lsn)
    service.reload([followed | {"source": f"{primary.conninfo} connect_timeout=30"}])
    assert any("slot_retained" in line for line in service.process.stderr)
    sources.wait_for_log(service.process, insert_note(primary, "fourth"))


def test_command_survives_sighup_and_names_its_slot(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    follower = sources.start_follower(primary)
    sources.wait_for_log(follower, insert_note(primary, "first"))
    follower.send_signal(signal.SIGHUP)
    sources.wait_for_log(follower, insert_note(primary, "second"))
    follower.terminate()
    assert f"pg_drop_replication_slot('{SLOT_NAME}')" in follower.communicate(timeout=120)[1]
    assert follower.returncode == 0


def test_reload_does_not_wait_for_an_unresponsive_source(sources, tmp_path):
    primary = sources.start_primary()
    sources.import_server(primary)
    sources.cluster.run("database", "create", "silent", "--shards=1")
    followed = {"name": DATABASE_NAME, "source": primary.conninfo}
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(tmp_path / ".s.PGSQL.5432"))
        listener.listen()
        listener.settimeout(60)
        silent = {"name": "silent", "source": f"host={tmp_path} port=5432 connect_timeout=600"}
        service = FollowerService(sources.cluster, [silent])
        with listener.accept()[0]:
            service.reload([followed])
            sources.wait_for_log(service.process, insert_note(primary, "first"))
            wait_for_states(service, 503, {DATABASE_NAME: "streaming", "silent": "stopping"})
            assert service.fetch_path("/health") == (200, "ok\n")
    wait_for_states(service, 200, {DATABASE_NAME: "streaming"})
