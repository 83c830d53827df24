"""A compute logs full-page images only while something needs them."""

import shutil
import subprocess

import pytest

from tests.compute.test_large_records import receive_wal
from tests.compute.test_released_log import emit_messages
from tests.compute.test_replica import wait_for_replay
from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.support import postgres
from tests.support.cluster import wait_until

__all__ = ["password_path", "start_wal_server"]

BACKUP_OPTIONS = ("--target=blackhole", "-Xnone", "-cfast")


@pytest.fixture
def cluster(start_cluster):
    options = ["--shard-servers=1", "--workers=1", "--memory-mib=1024"]
    return start_cluster(*options, "--controller-options=collection-interval=1", has_hooks=True)


@pytest.fixture
def compute(create_database, start_compute):
    create_database()
    compute = start_compute(autovacuum="off")
    compute.run_sql("create table item as select generate_series(1, 100) id", "vacuum freeze item")
    return compute


def logs_images(compute):
    """Returns whether the first change of a page after a checkpoint logs its image."""
    statement = "explain (analyze, wal, format json) update item set id = 1 where id = 1"
    [([result],)] = compute.run_sql("checkpoint", statement)
    return result["Plan"]["WAL FPI"] > 0


def wait_for_setting(compute, value):
    wait_until(
        lambda: compute.run_sql("show full_page_writes") == [(value,)],
        f"full_page_writes is {value}",
        90,
    )


def test_replicas_and_logical_clients_need_no_images(create_database, start_compute):
    create_database()
    start_compute().run_sql("create table item as select 1 id")
    compute = start_compute(wal_level="logical")
    replica = start_compute("--read-only")
    compute.run_client("pg_recvlogical", "--dbname=postgres", "--slot=feed", "--create-slot")
    assert not logs_images(compute)
    wait_for_replay(compute, replica)
    assert b"wal-serve" not in compute.cluster.run("database", "retention", "db").stdout
    assert "page_images_enabled" not in compute.read_log()


def test_base_backup_enables_images_before_its_end_and_for_successors(compute, start_compute):
    compute.run_client("pg_basebackup", *BACKUP_OPTIONS)
    assert logs_images(compute)
    compute.kill()
    assert logs_images(start_compute())


def test_copy_of_the_files_waits_until_images_are_enabled(compute):
    with compute.open_session() as session:
        session.run_sql("select pg_backup_start('copy', true)")
        (compute.mount_point / "global/1262").read_bytes()
        session.run_sql("select pg_backup_stop(false)")
        statement = "explain (analyze, wal, format json) update item set id = 1 where id = 1"
        assert session.run_sql(statement)[0][0][0]["Plan"]["WAL FPI"] > 0


def test_copy_of_the_files_does_not_disable_images_on_a_stock_server(compute, scratch_directory):
    """A tool can copy the settings before any file that enables images."""
    copy_directory = scratch_directory / "copy"
    shutil.copytree(compute.mount_point / "pg_stat_tmp", copy_directory / "pg_stat_tmp")
    shutil.copy(compute.mount_point / "postgresql.conf", copy_directory)
    postgres.grant_to_server_user(copy_directory)
    assert compute.run_sql("show full_page_writes") == [("off",)]
    output, _ = postgres.run_program("postgres", "-C", "full_page_writes", "-D", copy_directory)
    assert output == "on\n"


@pytest.mark.parametrize("source", ["compute", "wal serve"])
def test_archive_enables_images(compute, start_wal_server, scratch_directory, source):
    conninfo = compute.conninfo if source == "compute" else format_conninfo(start_wal_server())
    with receive_wal(conninfo, scratch_directory / "archive"):
        compute.run_sql("insert into item values (0)")
        wait_for_setting(compute, "on")


def test_backup_of_a_replica_names_the_setting_and_enables_it(compute, start_compute):
    replica = start_compute("--read-only")
    with pytest.raises((RuntimeError, subprocess.CalledProcessError), match="full_page_writes"):
        replica.run_client("pg_basebackup", *BACKUP_OPTIONS)
    compute.run_sql("insert into item values (0)")
    wait_for_setting(compute, "on")
    wait_until(lambda: logs_images(compute), "the checkpointer has the setting")
    compute.run_sql("checkpoint")
    wait_for_replay(compute, replica)
    replica.run_client("pg_basebackup", *BACKUP_OPTIONS)


def test_reset_of_the_stored_setting_keeps_images_for_backups_of_replicas(compute, start_compute):
    """The primary learns of such a backup only at a later poll, so the test needs none."""
    compute.run_sql("alter system set full_page_writes = on", "select pg_reload_conf()")
    wait_for_setting(compute, "on")
    compute.run_sql("alter system reset full_page_writes", "alter system set work_mem = '7MB'")
    compute.run_sql("select pg_reload_conf()")
    wait_until(lambda: compute.run_sql("show work_mem") == [("7MB",)], "the reload has ended")
    assert compute.run_sql("show full_page_writes") == [("on",)]
    compute.kill()
    assert logs_images(start_compute())


def test_unknown_writer_can_have_had_clients(cluster, compute, start_compute):
    compute.stop()
    cluster.activate_hook("defect.compute.ignore_stock_clients")  # As release 0.4.0 does.
    start_compute().stop()
    cluster.deactivate_hook("defect.compute.ignore_stock_clients")
    assert logs_images(start_compute())


def test_images_end_when_the_log_has_released_the_wal_of_the_last_client(
    cluster, compute, start_compute
):
    compute.run_client("pg_basebackup", *BACKUP_OPTIONS)
    cluster.run("database", "set-retention", "db", "--retention=0")

    def has_disabled_images():
        emit_messages(compute, 20)
        compute.run_sql("select pg_switch_wal()")
        return "page_images_disabled" in compute.read_log()

    wait_until(has_disabled_images, "images are disabled", 300)
    compute.stop()
    assert not logs_images(start_compute())


def test_one_checkpoint_interval_in_twenty_has_images(compute):
    compute.run_sql(*["checkpoint"] * 18)
    assert "page_images_enabled" not in compute.read_log()
    compute.run_sql("checkpoint")
    wait_for_setting(compute, "on")
    compute.run_sql("checkpoint")
    wait_for_setting(compute, "off")


def test_option_decides_alone_and_a_stored_setting_only_enables_images(compute, start_compute):
    compute.run_sql("alter system set full_page_writes = off")
    assert logs_images(start_compute())
    compute = start_compute(full_page_writes="off")
    compute.run_client("pg_basebackup", *BACKUP_OPTIONS)
    assert not logs_images(compute)
