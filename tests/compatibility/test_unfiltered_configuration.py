"""Release 0.2.1 and earlier have stored configuration files whole, and so any secret in them."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from pagestore import Credentials

from tests.security import wire
from tests.support.cluster import Cluster, wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
COMMENT = b"PostgreSQL Client Authentication Configuration File"
REFUSAL = b"files that can have secrets"
BACKUP_FILE_DIRECTORY = "0/9"
UNCHECKED_FILES = 0
READ_LOG = 104


@pytest.fixture
def start_stored_cluster(tmp_path):
    with contextlib.ExitStack() as stack:

        def start(name):
            archive_option = f"--file={FIXTURE_DIRECTORY / name}.tar.zst"
            subprocess.run(["tar", "--extract", archive_option], cwd=tmp_path, check=True)
            cluster = stack.enter_context(Cluster(tmp_path / "cluster"))
            cluster.start()
            return cluster

        yield start


def create_read_token(cluster, name):
    token_path = cluster.directory / f"{name}.token"
    if not token_path.exists():
        options = [f"--database={name}", "--scope=read", f"--output-file={token_path}"]
        cluster.run("token", "create", *options)
    return token_path


def run_with_read_token(cluster, name, *arguments):
    return cluster.run(f"--token-file={create_read_token(cluster, name)}", *arguments, check=False)


def list_page_commands(name):
    return [
        ["page", "get", name, f"--relation={BACKUP_FILE_DIRECTORY}/{number}", "--block=0"]
        for number in range(1, 10)
    ]


def wait_for_refusal(cluster, name):
    """Every shard server gets the new route by itself."""

    def has_only_refusals():
        commands = list_page_commands(name)
        return all(REFUSAL in run_with_read_token(cluster, name, *c).stderr for c in commands)

    wait_until(has_only_refusals, f"the token of {name} reads no stored file")


def test_restore_filters_the_stored_files(start_stored_cluster, tmp_path):
    cluster = start_stored_cluster("released-import/0.2.0")
    directory = tmp_path / "restored"
    result = run_with_read_token(cluster, "db", "restore", "db", f"--output-directory={directory}")
    assert result.returncode == 0, result.stderr
    assert "local all all trust" in (directory / "pg_hba.unconfirmed.conf").read_text()
    assert not [p for p in directory.rglob("*") if p.is_file() and COMMENT in p.read_bytes()]


def test_read_token_gets_no_unfiltered_page(start_stored_cluster, tmp_path):
    cluster = start_stored_cluster("released-import/0.2.0")
    cluster.run("database", "branch", "early", "--from=db")
    cluster.run("version", "activate", 9)
    wait_for_refusal(cluster, "db")
    wait_for_refusal(cluster, "early")
    cluster.run("database", "branch", "late", "--from=db")
    for command in list_page_commands("late"):
        assert REFUSAL in run_with_read_token(cluster, "late", *command).stderr

    pages = [cluster.run(*command, check=False).stdout for command in list_page_commands("db")]
    assert any(COMMENT in page for page in pages)
    cluster.run("restore", "db", f"--output-directory={tmp_path}/restored")


def test_read_token_gets_no_unfiltered_log_entry(start_stored_cluster):
    cluster = start_stored_cluster("0.2.1")
    context = wire.create_tls_context(
        Credentials.load_directory(cluster.directory / "credentials").ca_file
    )
    token = create_read_token(cluster, "stored").read_text().strip()
    first_index, max_bytes, skips_peers = 1, 1, 0
    request = wire.encode(
        cluster.show_database("stored")["id"], first_index, max_bytes, skips_peers
    )

    def is_refused(server):
        with contextlib.closing(wire.Connection(server.address, context, token)) as connection:
            try:
                connection.call(READ_LOG, request)
            except wire.RemoteError as error:
                return REFUSAL.decode() in str(error)
        return False

    servers = cluster.list_nodes("log-server")
    assert not any(map(is_refused, servers))
    cluster.run("version", "activate", 9)
    wait_until(lambda: all(map(is_refused, servers)), "the token reads no log entry")


def test_import_of_release_030_stays_readable(start_stored_cluster, create_client):
    cluster = start_stored_cluster("0.3.0")
    cluster.run("version", "activate", 9)
    client = create_client(cluster)
    wait_until(
        lambda: client.open_database("stored").get_route().import_state.files != UNCHECKED_FILES,
        "the controller has checked the files",
    )
    result = run_with_read_token(cluster, "stored", *list_page_commands("stored")[0])
    assert result.returncode == 0, result.stderr
