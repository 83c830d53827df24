"""The pg_hba.conf that a new or imported database gives to its servers."""

import os
import subprocess

import pytest

from tests.support import postgres
from tests.support.open_bugs import check_promise


def is_admitted_without_password(server, user_name):
    try:
        postgres.run_program("psql", "-wXc", "select", f"{server.conninfo} user={user_name}")
    except RuntimeError as error:
        assert "password" in str(error) or "authentication" in str(error)
        return False
    return True


def test_initdb_without_options_trusts_nobody(cluster, start_compute):
    cluster.run("database", "create", "db", "--shards=1", "--initdb")
    query = "select type, address from pg_hba_file_rules where auth_method = 'trust'"
    rules = start_compute().run_client("psql", "-XAtc", query).split()
    check_promise(not rules, f"these rules admit every user without a password: {rules}")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can connect as another Unix user")
def test_initdb_admits_only_its_caller_and_owner_as_the_superuser(cluster, start_compute):
    cluster.run("database", "create", "db", "--shards=1", "--initdb", "--owner=daemon")
    compute = start_compute()
    compute.directory.parent.chmod(0o755)
    compute.run_sql("CREATE ROLE nobody LOGIN")

    def run_query(unix_user, role):
        conninfo = f"{compute.conninfo} dbname=postgres user={role}"
        command = [postgres.BIN_DIRECTORY / "psql", "-wXc", "SELECT", conninfo]
        return subprocess.run(command, user=unix_user, cwd="/", env={}, capture_output=True).stderr

    assert b"Peer authentication failed" in run_query("nobody", "postgres")
    assert run_query("nobody", "nobody") == run_query("daemon", "postgres") == b""


@pytest.mark.parametrize("file_name", ["rules.conf", "pg_hba.conf"])
def test_restore_refuses_a_client_that_the_external_hba_file_refuses(
    cluster, start_server, scratch_directory, file_name
):
    hba_path = scratch_directory / file_name
    hba_path.write_text(
        "local all app scram-sha-256\nlocal all postgres trust\nlocal replication postgres trust\n"
    )
    source = start_server({"hba_file": hba_path})
    source.run_sql("create role app login superuser password 'example'; create database app")
    assert not is_admitted_without_password(source, "app")
    cluster.run("database", "create", "db", "--shards=1", f"--source={source.conninfo}")
    source.stop()
    cluster.run("wal", "append", "db", *source.get_wal_options())
    data_directory = scratch_directory / "restored"
    cluster.run("restore", "db", f"--output-directory={data_directory}")
    postgres.grant_to_server_user(data_directory)
    with postgres.PostgresServer(data_directory) as restored:
        restored.start("--listen_addresses=")
        check_promise(
            not is_admitted_without_password(restored, "app"),
            "the restore admits the superuser app without its password",
        )
