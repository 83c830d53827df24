"""A compute that cannot serve must not end one that can."""

import os
import signal

import psycopg2
import pytest

from tests.support.cluster import wait_until
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise, open_bug


@pytest.mark.parametrize(
    ("statement", "settings"),
    [
        ("select", {"hba_file": "/nonexistent/pg_hba.conf"}),
        ("select", {"wal_level": "minimal", "max_wal_senders": 0}),
        ("select pg_create_logical_replication_slot('s', 'pgoutput')", {"wal_level": "replica"}),
        ("begin; create table t (); prepare transaction 'p'", {"max_prepared_transactions": 0}),
    ],
    ids=["missing_hba_file", "minimal_wal_level", "logical_slot", "prepared_transaction"],
)
def test_compute_with_an_unusable_configuration_fences_nobody(
    create_database, start_compute, statement, settings
):
    create_database()
    compute = start_compute(wal_level="logical", max_prepared_transactions=2)
    compute.run_sql(statement)
    with pytest.raises(RuntimeError):
        start_compute(**settings)
    compute.run_sql("create table item ()")


@pytest.mark.parametrize("setting_name", ["hba_file", "ssl_cert_file"])
def test_compute_with_an_unparsable_file_fences_nobody(
    create_database, start_compute, scratch_directory, setting_name
):
    create_database()
    compute = start_compute()
    path = scratch_directory / "unparsable"
    path.write_text("unparsable\n")
    path.chmod(0o644)
    with pytest.raises(RuntimeError, match="unparsable"):
        start_compute(**{setting_name: path, "ssl": setting_name == "ssl_cert_file"})
    try:
        compute.run_sql("create table item ()")
    except psycopg2.Error as error:
        check_promise(False, f"the running compute has ended: {error}")


@pytest.mark.parametrize(
    "has_log_failover",
    [False, pytest.param(True, marks=open_bug("bug-crashed-compute-fences-slow-successor"))],
)
def test_replacement_of_a_crashed_server_does_not_fence_a_successor_before_its_first_append(
    start_cluster, create_client, scratch_directory, has_log_failover
):
    """A writer that does not append represents a successor with a slow link to the log."""
    cluster = start_cluster(
        "--shard-servers=1",
        "--workers=1",
        "--controller-options=suspicion-timeout=10",
        has_hooks=True,
    )
    cluster.run("database", "create", "db", "--shards=1", "--initdb")
    database = create_client(cluster).open_database("db")
    with Compute(cluster, "db", scratch_directory / "compute") as compute:
        compute.start()
        with cluster.hold_at_hook("hold.compute.before_reopen"):
            os.kill(compute.get_postmaster_pid(), signal.SIGKILL)
            cluster.wait_for_hook("hold.compute.before_reopen")
            database.open_writer()
            leader_name = cluster.show_database("db")["log"]["leader"]
            cluster.activate_hook("hold.log.open_writer")
        cluster.wait_for_hook("hold.log.open_writer")
        if has_log_failover:  # The held request gets no response.
            cluster.kill_node(leader_name)
        cluster.deactivate_hook("hold.log.open_writer")
        if has_log_failover:
            cluster.start_node(leader_name)
        wait_until(
            lambda: not compute.is_running() or compute.read_log().count("server_ready") > 1,
            "the compute has exited or replaced its server",
            120,
        )
        check_promise(not compute.is_running(), "the compute has fenced the later writer")
        assert compute.wait_for_exit() == 1


def test_successor_with_rules_for_tls_passes_the_check(
    create_database, start_compute, scratch_directory
):
    create_database()
    start_compute()
    path = scratch_directory / "rules"
    path.write_text("local all all trust\nhostssl all all all cert clientcert=verify-full\n")
    path.chmod(0o644)
    start_compute(hba_file=path).run_sql("create table item ()")
