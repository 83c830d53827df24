"""`database create --initdb`."""

import os
import shutil
import subprocess

import pytest

from tests.restore.restoring import check_integrity
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer

CREATE_ARGUMENTS = ("database", "create", "db", "--shards=2", "--initdb")


@pytest.fixture
def temporary_directory(cluster, tmp_path):
    """The command's TMPDIR: private, and too long for the path of a socket."""
    directory = tmp_path / ("a, b" * 30)
    directory.mkdir(0o700)
    cluster.environment["TMPDIR"] = str(directory)
    return directory


def restore_database(cluster, output_directory):
    lsn = cluster.show_database("db")["commit_lsn"]
    cluster.run("restore", "db", f"--lsn={lsn}", f"--output-directory={output_directory}")
    postgres.grant_to_server_user(output_directory)
    return PostgresServer(output_directory)


def test_new_cluster_is_verifiable_and_restorable(cluster, temporary_directory, scratch_directory):
    cluster.environment |= {"LC_ALL": "C", "PGPORT": "1", "PGUSER": "other", "PGOPTIONS": "-x"}
    assert cluster.run_json(*CREATE_ARGUMENTS)["commit_lsn"] != "0/0"
    assert list(temporary_directory.iterdir()) == []
    cluster.verify_database("db")
    with restore_database(cluster, scratch_directory / "restored") as server:
        server.start("--listen_addresses=")
        script = """SHOW server_encoding; SELECT DISTINCT datctype FROM pg_database;
            SHOW data_checksums; SHOW fsync"""
        checksum_setting = "on" if postgres.get_major_version() >= 18 else "off"
        assert server.run_sql(script).split() == ["UTF8", "C.UTF-8", checksum_setting, "on"]
        assert server.run_sql("SELECT rolname FROM pg_roles WHERE rolsuper") == "postgres"
        check_integrity(server)


def test_options_reach_initdb(cluster, scratch_directory):
    password_path = scratch_directory / "pass,word"
    password_path.write_text("secret\n")
    postgres.grant_to_server_user(password_path)
    options = ["--data-checksums", "--wal-segsize=1", "-A", "scram-sha-256"]
    cluster.run(*CREATE_ARGUMENTS, "--", *options, f"--pwfile={password_path}")
    cluster.verify_database("db")
    with restore_database(cluster, scratch_directory / "restored") as server:
        server.start("--listen_addresses=")
        with pytest.raises(RuntimeError, match="password"):
            server.conninfo += " password=wrong"
            server.run_sql("SELECT 1")
        server.conninfo += " password=secret"
        assert server.run_sql("SHOW data_checksums; SHOW wal_segment_size").split() == ["on", "1MB"]
        assert server.run_sql("SELECT count(*) FROM pg_database") == "3"


@pytest.mark.skipif(os.geteuid() != 0, reason="the other tests already run without root")
def test_user_other_than_root_creates_database(cluster, scratch_directory):
    program = shutil.copy(cluster.program, scratch_directory)
    credentials = shutil.copytree(cluster.directory / "credentials", scratch_directory / "keys")
    temporary_directory = scratch_directory / "tmp"
    temporary_directory.mkdir()
    subprocess.run(["chown", "-R", "nobody", scratch_directory], check=True)
    addresses = ",".join(cluster.list_seed_addresses())
    subprocess.run(
        [program, *CREATE_ARGUMENTS, f"--controller={addresses}", f"--credentials={credentials}"],
        user="nobody",
        env={"PATH": os.environ["PATH"], "TMPDIR": str(temporary_directory)},
        check=True,
    )
    assert list(temporary_directory.iterdir()) == []
    cluster.verify_database("db")


def test_failure_leaves_no_database_and_no_file(cluster, temporary_directory):
    for arguments, expected_status, expected_message in [
        (["--", "--waldir=wal"], 2, "--waldir is not one of"),
        (["--", "-kUother"], 2, "-kUother is not one of"),
        (["--owner=absent-user"], 2, "is no user"),
        (["--owner=root"], 2, "--owner must name"),
        (["--from-base-backup=backup"], 2, "--initdb excludes"),
        (["--assume-complete"], 2, "requires --from-base-backup"),
        (["--", "--encoding=unknown"], 1, "not a valid server encoding"),
    ]:
        result = cluster.run(*CREATE_ARGUMENTS, *arguments, check=False)
        assert result.returncode == expected_status
        assert expected_message in result.stderr.decode()
    result = cluster.run(*CREATE_ARGUMENTS[:-1], "--", "--data-checksums", check=False)
    assert (result.returncode, b"needs --initdb" in result.stderr) == (2, True)
    assert cluster.run_json("database", "list")["databases"] == []

    cluster.run(*CREATE_ARGUMENTS[:-1])
    assert b"already exists" in cluster.run(*CREATE_ARGUMENTS, check=False).stderr
    cluster.environment["PATH"] = str(temporary_directory)
    assert b"pg_config failed" in cluster.run(*CREATE_ARGUMENTS, check=False).stderr
    assert list(temporary_directory.iterdir()) == []


def test_sigterm_leaves_no_database_and_no_file(cluster, temporary_directory):
    controllers = [node.name for node in cluster.list_nodes("controller")]
    cluster.pause_node(*controllers)  # The command cannot finish before the signal.
    process = cluster.start_command(*CREATE_ARGUMENTS)
    wait_until(lambda: list(temporary_directory.iterdir()), "the command has started")
    process.terminate()
    cluster.resume_node(*controllers)
    assert process.wait(120) == 1
    assert list(temporary_directory.iterdir()) == []
    assert cluster.run_json("database", "list")["databases"] == []
