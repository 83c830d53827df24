"""A compute, a replica and a branch do not act as the server that they were copied from."""

from tests.support.cluster import wait_until
from tests.support.compute import Compute

SHOW_WORKER_LIMIT = "SHOW max_logical_replication_workers"
COUNT_WORKERS = "SELECT count(pid) FROM pg_stat_subscription"


def test_role_of_the_source_has_no_effect(cluster, start_server, start_compute):
    source = start_server()
    backup_directory = source.take_base_backup(source.data_directory.with_name("backup"))
    source.stop()
    with (backup_directory / "postgresql.conf").open("a") as file:
        file.write("synchronous_standby_names = absent\narchive_mode = on\n")
        file.write("recovery_min_apply_delay = 4h\nrecovery_target_time = '2020-01-01 00:00+00'\n")
    (backup_directory / "backup_manifest").unlink()
    options = ["--shards=2", f"--from-base-backup={backup_directory}", "--assume-complete"]
    cluster.run("database", "create", "db", *options)
    cluster.run("wal", "append", "db", f"--wal-directory={source.wal_directory}")
    start_compute(source.get_move_in_option()).run_sql("ALTER SYSTEM RESET ALL")

    primary = start_compute()
    assert primary.run_sql("SHOW synchronous_standby_names") == [("",)]
    assert primary.run_sql("SHOW archive_mode") == [("off",)]
    replica = start_compute("--read-only")
    primary.run_sql("CREATE TABLE orders ()")
    query = "SELECT to_regclass('orders') IS NOT NULL"
    wait_until(lambda: replica.run_sql(query) == [(True,)], "the replica has the table")


def test_branch_runs_subscriptions_only_after_an_explicit_setting(
    cluster, create_database, start_server, start_compute, scratch_directory
):
    publisher = start_server({"wal_level": "logical"})
    publisher.run_sql("CREATE PUBLICATION orders")
    create_database()
    parent = start_compute()
    conninfo = f"{publisher.conninfo} dbname=postgres"
    parent.run_sql(f"CREATE SUBSCRIPTION orders CONNECTION '{conninfo}' PUBLICATION orders")
    wait_until(lambda: parent.run_sql(COUNT_WORKERS) == [(1,)], "the parent subscribes")
    parent.stop()
    cluster.run("database", "branch", "test", "--from=db")

    empty_file = scratch_directory / "empty.conf"
    empty_file.touch()
    with Compute(cluster, "test", scratch_directory / "branch") as branch:
        rule_files = {
            f"{name}_file": branch.mount_point / f"pg_{name}.conf" for name in ("hba", "ident")
        }
        for settings in ({}, {}, {"config_file": empty_file, **rule_files}):
            branch.start(settings=settings)
            assert branch.run_sql(SHOW_WORKER_LIMIT) == [("0",)]
            branch.run_sql("ALTER SYSTEM RESET ALL")
            branch.stop()
        branch.start()
        branch.run_sql("ALTER SYSTEM SET max_logical_replication_workers = 2")
        branch.stop()
        branch.start()
        wait_until(lambda: branch.run_sql(COUNT_WORKERS) == [(1,)], "the branch subscribes")


def test_reset_of_an_imported_worker_limit_is_kept(cluster, start_server, start_compute):
    source = start_server()
    source.run_sql("ALTER SYSTEM SET max_logical_replication_workers = 0")
    backup_directory = source.take_base_backup(source.data_directory.with_name("backup"))
    source.stop()
    cluster.run("database", "create", "db", "--shards=2", f"--from-base-backup={backup_directory}")
    cluster.run("wal", "append", "db", f"--wal-directory={source.wal_directory}")
    start_compute(source.get_move_in_option()).run_sql(
        "ALTER SYSTEM RESET max_logical_replication_workers"
    )
    assert start_compute().run_sql(SHOW_WORKER_LIMIT) == [("4",)]
