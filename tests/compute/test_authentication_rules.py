"""The pg_hba.conf that a new or imported database gives to its servers."""

import pytest

from tests.support import postgres
from tests.support.open_bugs import check_promise, open_bug


def is_admitted_without_password(server, user_name):
    try:
        postgres.run_program("psql", "-wXc", "select", f"{server.conninfo} user={user_name}")
    except RuntimeError as error:
        assert "password" in str(error) or "authentication" in str(error)
        return False
    return True


@open_bug("bug-initdb-trusts-local-users")
def test_initdb_without_options_trusts_nobody(cluster, start_compute):
    cluster.run("database", "create", "db", "--shards=1", "--initdb")
    query = "select type, address from pg_hba_file_rules where auth_method = 'trust'"
    rules = start_compute().run_client("psql", "-XAtc", query).split()
    check_promise(not rules, f"these rules admit every user without a password: {rules}")


@pytest.mark.parametrize(
    "file_name",
    ["rules.conf", pytest.param("pg_hba.conf", marks=open_bug("bug-import-stores-inactive-hba"))],
)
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
