"""The follower service continues during an outage of etcd, and across its recovery."""

from tests.oracle.sources import insert_note
from tests.support.cluster import wait_until
from tests.support.follower import FollowerService
from tests.support.postgres import parse_lsn


def wait_for_log_without_etcd(sources, lsn):
    def has_reached_lsn():
        database = sources.cluster.show_database("shop", "--database-id=1")
        return parse_lsn(database["commit_lsn"]) >= parse_lsn(lsn)

    wait_until(has_reached_lsn, f"the log reaches lsn={lsn}")


def test_follower_restarts_during_an_outage_and_continues_after_a_recovery(sources):
    primary, cluster = sources.start_primary(), sources.cluster
    sources.import_server(primary)
    source_link = sources.make_path()
    source_link.symlink_to(primary.socket_directory)
    conninfo = f"host={source_link} user=postgres"
    service = FollowerService(cluster, [{"name": "shop", "source": conninfo}])
    sources.wait_for_log(service.process, insert_note(primary, "first"))

    cluster.erase_disk("etcd-1")
    cluster.kill_node(
        "controller-1", "controller-2"
    )  # They serve routes only briefly without etcd.
    source_link.unlink()
    source_link.symlink_to(sources.start_primary().socket_directory)  # Another cluster.
    primary.run_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
    service.wait_for_failure("shop")
    source_link.unlink()
    source_link.symlink_to(primary.socket_directory)
    wait_for_log_without_etcd(sources, insert_note(primary, "second"))

    cluster.run("metadata", "recover")
    sources.wait_for_log(service.process, insert_note(primary, "third"))
    assert sources.query_restore() == "first,second,third"


def test_service_with_a_database_id_starts_during_an_outage(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    sources.cluster.kill_node("etcd-1", "controller-1", "controller-2")
    database = {"name": "shop", "database-id": 1, "source": primary.conninfo}
    FollowerService(sources.cluster, [database], sources.cluster.list_seed_addresses())
    wait_for_log_without_etcd(sources, insert_note(primary, "first"))


def test_restarted_follower_finds_a_later_database_of_its_name(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    database = {"name": "shop", "source": primary.conninfo, "slot": "service"}
    service = FollowerService(sources.cluster, [database])
    sources.wait_for_log(service.process, insert_note(primary, "first"))
    sources.run_command("database delete", "--force")
    sources.import_backup(sources.take_backup(primary))
    sources.wait_for_log(service.process, insert_note(primary, "second"))
    assert sources.query_restore() == "first,second"
