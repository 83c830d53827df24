"""The pg_hba.conf that a new or imported database gives to its servers."""

import contextlib
import os
import subprocess
from types import SimpleNamespace

import pytest

from tests.mount.mounting import Mount
from tests.support import postgres
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise


def is_admitted_without_password(server, user_name):
    try:
        postgres.run_program("psql", "-wXc", "select", f"{server.conninfo} user={user_name}")
    except RuntimeError as error:
        assert any(word in str(error) for word in ("password", "authentication", "pg_hba.conf"))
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


def list_admitted_users(server):
    """Returns the Unix users that connect as the role of their name."""

    def is_admitted(name):
        conninfo = f"{server.conninfo} dbname=postgres user={name}"
        command = [postgres.BIN_DIRECTORY / "psql", "-wXc", "SELECT", conninfo]
        result = subprocess.run(command, user=name, cwd="/", env={}, capture_output=True)
        assert result.returncode == 0 or b"pg_hba.conf" in result.stderr, result.stderr
        return result.returncode == 0

    return [name for name in ("daemon", "nobody", "postgres") if is_admitted(name)]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can connect as another Unix user")
@pytest.mark.parametrize("kind", ["restore", "mount", "compute", "replica", "branch"])
def test_copy_admits_only_its_owner_until_the_rules_are_confirmed(
    cluster, start_server, scratch_directory, kind
):
    scratch_directory.chmod(0o755)
    source = start_server()
    source.run_sql("CREATE ROLE daemon LOGIN; CREATE ROLE nobody LOGIN")
    rules_path = source.data_directory / "pg_hba.conf"
    rules_path.write_text("local all daemon reject\n" + rules_path.read_text())
    cluster.run("database", "create", "db", "--shards=1", f"--source={source.conninfo}")
    rules_path.write_text("local all nobody reject\n" + rules_path.read_text())
    source.stop()
    cluster.run("wal", "append", "db", *source.get_wal_options())
    with contextlib.ExitStack() as stack:
        if kind in ("restore", "mount"):
            directory = scratch_directory / "clone"
            if kind == "restore":
                errors = cluster.run("restore", "db", f"--output-directory={directory}").stderr
                postgres.grant_to_server_user(directory)
            else:
                database = SimpleNamespace(cluster=cluster, name="db")
                target_option = f"--lsn={cluster.show_database('db')['commit_lsn']}"
                mount = stack.enter_context(Mount(database, target_option, scratch_directory))
                mount.start()
                errors = mount.log_path.read_bytes()
            server = stack.enter_context(postgres.PostgresServer(directory))
            server.start()
            assert list_admitted_users(server) == ["postgres"]
            server.stop()
            (directory / "pg_hba.unconfirmed.conf").rename(directory / "pg_hba.conf")
            server.start()
        else:
            if kind == "branch":
                cluster.run("database", "branch", "copy", "--from=db")
            name = "copy" if kind == "branch" else "db"
            server = stack.enter_context(Compute(cluster, name, scratch_directory / "compute"))
            options = {"compute": [source.get_move_in_option()], "replica": ["--read-only"]}
            server.start(*options.get(kind, []))
            errors = server.read_log().encode()
            assert list_admitted_users(server) == ["postgres"]
            server.stop()
            settings = {"hba_file": server.mount_point / "pg_hba.unconfirmed.conf"}
            server.start(*options.get(kind, []), settings=settings)
        assert b"access_rules_withheld" in errors
        assert list_admitted_users(server) == ["nobody", "postgres"]


def test_import_of_an_unused_cluster_is_not_taken_for_initdb(cluster, scratch_directory):
    directory = scratch_directory / "source"
    postgres.run_program("initdb", "--no-sync", "--auth=trust", "--username=postgres", directory)
    with postgres.PostgresServer(directory) as source:
        source.start("--listen_addresses=")
        cluster.run("database", "create", "db", "--shards=1", f"--source={source.conninfo}")
        source.stop()
    cluster.run("wal", "append", "db", *source.get_wal_options())
    cluster.run("restore", "db", f"--output-directory={scratch_directory}/restored")
    assert "trust" not in (scratch_directory / "restored/pg_hba.conf").read_text()
