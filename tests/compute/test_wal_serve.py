"""Stock clients of `pagestore wal serve`."""

import json
import re
import signal
import socket
import struct
import subprocess
from contextlib import ExitStack, closing

import psycopg2.extras
import pytest

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.compute import Session
from tests.support.postgres import PostgresServer

PASSWORD = "correct password"


@pytest.fixture
def password_path(scratch_directory):
    path = scratch_directory / "password"
    path.write_bytes(f"\ufeff{PASSWORD}\r\n".encode())
    path.chmod(0o600)
    return path


@pytest.fixture
def start_wal_server(cluster, password_path):
    """Returns a function that serves "db", and returns the port."""
    with ExitStack() as stack:

        def stop_server(process):
            process.terminate()
            print(process.communicate(timeout=60)[1])
            assert process.returncode == 0

        def start(*options):
            arguments = ["db", "--port=0", f"--password-file={password_path}", *options]
            process = cluster.start_command("wal", "serve", *arguments)
            stack.callback(stop_server, process)
            return json.loads(process.stdout.buffer.read1())["port"]

        yield start


def format_conninfo(port, options=""):
    return f"host=127.0.0.1 port={port} user=any password='{PASSWORD}' {options}"


def run_replication_command(port, command, options=""):
    session = Session(format_conninfo(port, f"replication=true {options}"))
    with closing(session.connection):
        return session.run_sql(command)


@pytest.mark.parametrize("tracks_timestamps", ["off", "on"])
def test_standby_follows_replacements_and_a_log_failover(
    cluster, create_database, start_compute, start_wal_server, scratch_directory, tracks_timestamps
):
    create_database()
    settings = {"track_commit_timestamp": tracks_timestamps, "max_prepared_transactions": 2}
    compute = start_compute(**settings)
    compute.run_sql("create table t(id int)", "insert into t values (1)")
    compute.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", scratch_directory / "standby")
    options = [f"--{name}={value}" for name, value in settings.items()]
    options += [f"--primary_conninfo={format_conninfo(start_wal_server())}", "--listen_addresses="]
    (scratch_directory / "standby/standby.signal").touch()
    with PostgresServer(scratch_directory / "standby") as standby:
        standby.start(*options, "--fsync=off", ready_message="started streaming WAL")
        insert = "insert into t values (10)"
        compute.run_sql("begin", insert, "savepoint s", insert, "prepare transaction 'p'")
        compute.kill()
        cluster.kill_node(cluster.show_database("db")["log"]["leader"])
        start_compute(**settings).run_sql("insert into t values (100)")
        start_compute(**settings).run_sql("commit prepared 'p'", "insert into t values (1000)")
        wait_until(lambda: standby.run_sql("select sum(id) from t") == "1121", "all rows arrive")
        assert standby.read_log().count("started streaming WAL") == 1
    assert start_compute(**settings).run_sql("select sum(id) from t") == [(1121,)]
    cluster.verify_database("db")


def test_received_segments_are_valid_across_a_kill(
    create_database, start_compute, start_wal_server, scratch_directory
):
    create_database()
    compute = start_compute(wal_buffers="64kB")
    archive = scratch_directory / "archive"
    archive.mkdir()
    postgres.grant_to_server_user(archive)
    arguments = ["-d", format_conninfo(start_wal_server()), "-D", archive, "--no-loop", "--no-sync"]
    with postgres.start_program("pg_receivewal", *arguments) as receiver:
        try:
            first_name = wait_until(lambda: list(archive.iterdir()), "the stream starts")[0].stem
            compute.run_sql("create table t as select generate_series(1, 50000)")
            compute.kill()
            compute = start_compute()
            [(end_lsn, last_name)] = compute.run_sql(
                "select pg_logical_emit_message(true, 'successor', repeat('x', 3000000))",
                "select lsn::text, pg_walfile_name(lsn) from pg_switch_wal() lsn",
            )
            wait_until((archive / last_name).exists, "the last segment is complete")
        finally:
            receiver.send_signal(signal.SIGINT)
    assert receiver.returncode == 0
    records = postgres.run_program(
        "pg_waldump", "-p", archive, "--rmgr=LogicalMessage", "-e", end_lsn, first_name, last_name
    )[0]
    assert 'prefix "successor"' in records[:1000]


def test_client_needs_the_password(create_database, start_wal_server):
    create_database()
    port = start_wal_server()
    for options, message in [
        ("password=wrong", "password authentication failed"),
        ("password=''", "no password supplied"),
        ("replication=database", "only physical replication"),
    ]:
        with pytest.raises(psycopg2.OperationalError, match=message):
            run_replication_command(port, "IDENTIFY_SYSTEM", options)
    parameters = b"replication\0true\0\0"
    startup = struct.pack("!II", 8 + len(parameters), 3 << 16) + parameters
    for request, message in [
        (startup + b"Q\0\0\0\x14IDENTIFY_SYSTEM\0", b"must use SCRAM-SHA-256"),
        (b"\xff\xff\xff\xff", b"size=4294967295"),
    ]:
        with socket.create_connection(("127.0.0.1", port), timeout=60) as connection:
            connection.sendall(request)
            with connection.makefile("rb") as response:
                assert message in response.read()
    for command, message in [
        ("START_REPLICATION SLOT s 0/1000000", "without replication slots"),
        ("START_REPLICATION 0/1000000 TIMELINE 2", "only the WAL of timeline=1"),
        ("", "unsupported command"),
    ]:
        with pytest.raises(psycopg2.NotSupportedError, match=message):
            run_replication_command(port, f"{command};")
    assert run_replication_command(port, "IDENTIFY_SYSTEM")[0][1] == "1"


def test_server_with_a_certificate_requires_tls(create_database, start_wal_server, tmp_path):
    create_database()
    certificate, key = tmp_path / "server.crt", tmp_path / "server.key"
    command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=127.0.0.1"]
    subprocess.run([*command, "-out", certificate, "-keyout", key], check=True)
    port = start_wal_server(f"--tls-certificate={certificate}", f"--tls-key={key}")
    options = f"sslmode=verify-full sslrootcert={certificate}"
    assert run_replication_command(port, "SHOW wal_segment_size", options) == [("16MB",)]
    with pytest.raises(psycopg2.OperationalError, match="requires TLS"):
        run_replication_command(port, "IDENTIFY_SYSTEM", "sslmode=disable")


def test_unsafe_options_are_refused(cluster, create_database, password_path):
    create_database()

    def read_error(database_name, *options):
        arguments = [database_name, "--port=0", f"--password-file={password_path}", *options]
        with cluster.start_command("wal", "serve", *arguments) as process:
            try:
                return process.communicate(timeout=60)[1]
            finally:
                process.kill()

    # Without the refusal, the missing database would still prevent a listener.
    assert "requires --tls-certificate" in read_error("missing", "--host=0.0.0.0")
    password_path.write_text("\n")
    assert "one nonempty line" in read_error("db")
    password_path.chmod(0o644)
    assert "all users may read" in read_error("db")


def test_standby_and_replica_follow_an_import_of_timeline_2(
    cluster, start_server, promote_standby, start_compute, start_wal_server, scratch_directory
):
    source = start_server()
    database = OracleDatabase(cluster, "db", Recording.start(source))
    database.create(shard_count=2, stripe_size=8, keeps_history=True)
    source, database.recording = promote_standby(source, database.recording, {})
    source.run_sql("create table t as select 1 id")
    source.stop()
    database.append()
    compute = start_compute(source.get_move_in_option())
    replica = start_compute("--read-only")
    compute.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", scratch_directory / "standby")
    (scratch_directory / "standby/standby.signal").touch()
    port = start_wal_server()
    [(timeline,)] = compute.run_sql("select timeline_id from pg_control_checkpoint()")
    assert timeline > 2
    assert run_replication_command(port, "IDENTIFY_SYSTEM")[0][1] == str(timeline)
    with PostgresServer(scratch_directory / "standby") as standby:
        options = [f"--primary_conninfo={format_conninfo(port)}", "--listen_addresses="]
        standby.start(*options, "--fsync=off", ready_message="started streaming WAL")
        start_compute().run_sql("insert into t values (2)")
        wait_until(lambda: standby.run_sql("select sum(id) from t") == "3", "the standby has id=2")
    wait_until(lambda: replica.run_sql("select sum(id) from t") == [(3,)], "the replica has id=2")


def test_client_passes_a_record_above_16_mib(
    create_database, start_compute, start_wal_server, scratch_directory
):
    create_database()
    compute = start_compute()
    connection = psycopg2.connect(
        format_conninfo(start_wal_server()),
        connection_factory=psycopg2.extras.PhysicalReplicationConnection,
    )
    [(start_lsn, end_lsn)] = compute.run_sql(
        "select pg_current_wal_flush_lsn(), "
        "pg_logical_emit_message(true, '', repeat('x', 17 << 20))"
    )

    def stop_at_end(message):
        if message.data_start + len(message.payload) >= postgres.parse_lsn(end_lsn):
            raise psycopg2.extras.StopReplication

    with closing(connection), pytest.raises(psycopg2.extras.StopReplication):
        cursor = connection.cursor()
        cursor.start_replication(start_lsn=start_lsn)
        cursor.consume_stream(stop_at_end)


def test_dropped_table_is_found_in_segments_that_the_compute_has_removed(
    cluster, create_database, start_compute, start_wal_server, scratch_directory
):
    """Follows "Undo a dropped table" of docs/postgresql.md."""
    create_database()
    compute = start_compute()
    compute.run_sql("create table orders as select 7 as id")
    [(name,)] = compute.run_sql("select pg_walfile_name(pg_current_wal_lsn())")
    [(start_lsn,)] = compute.run_sql("select pg_switch_wal()", "select pg_current_wal_insert_lsn()")
    compute.run_sql("drop table orders")
    for _ in range(3):
        [(end_lsn,)] = compute.run_sql(
            "select pg_switch_wal()", "checkpoint", "select pg_current_wal_lsn()"
        )
    compute.run_sql("create table later ()")

    archive = scratch_directory / "archive"
    archive.mkdir()
    subprocess.run(["truncate", "--size=16M", archive / name], check=True)
    options = ["-d", format_conninfo(start_wal_server()), f"--endpos={end_lsn}", "--no-loop"]
    subprocess.run(["pg_receivewal", "-D", archive, *options], check=True, timeout=120)
    options = [f"--start={start_lsn}", f"--timeline={int(name[:8], 16)}", "--rmgr=Transaction"]
    dump = subprocess.run(["pg_waldump", "--path", archive, *options], capture_output=True)
    (lsn,) = re.findall(r"lsn: (\S+),.*COMMIT.*rels:", dump.stdout.decode())
    directory = scratch_directory / "restored"
    cluster.run("restore", "db", f"--lsn={lsn}", f"--output-directory={directory}")
    postgres.grant_to_server_user(directory)
    with PostgresServer(directory) as restored:
        restored.start("--listen_addresses=")
        assert restored.run_sql("select id from orders") == "7"
