"""Start, stop and replacement of the server, and the state that survives them."""

import itertools
import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2
import pytest

from tests.support import postgres
from tests.support.cluster import REPOSITORY_DIRECTORY, fetch_url, wait_until


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def insert_until_failure(compute, ids, acknowledged_ids):
    with pytest.raises(psycopg2.Error), compute.open_session() as session:
        for row_id in ids:
            session.run_sql(f"insert into t values ({row_id}, repeat('x', {row_id % 1900}))")
            acknowledged_ids.add(row_id)


@pytest.mark.parametrize("initdb_options", [(), ("--data-checksums",)])
def test_acknowledged_commits_survive_kills(
    cluster, create_database, start_compute, initdb_options
):
    create_database(*initdb_options)
    ids, acknowledged_ids = itertools.count(), set()
    for round_index in range(5):
        compute = start_compute(cache_mib=1, shared_buffers="1MB")
        compute.run_sql("create table if not exists t(id int primary key, padding text)")
        assert {row_id for (row_id,) in compute.run_sql("select id from t")} >= acknowledged_ids
        compute.check_relations("--schema=public")
        with ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(insert_until_failure, compute, ids, acknowledged_ids)
                for _ in range(4)
            ]
            try:
                wait_until(
                    lambda n=round_index: len(acknowledged_ids) > 300 * (n + 1), "rows commit"
                )
            finally:
                compute.kill()
            for future in futures:
                future.result()
        shutil.rmtree(compute.cache_directory)
    cluster.verify_database("db")


def test_state_outside_tables_survives_a_kill(create_database, start_compute):
    create_database()
    settings = {"max_prepared_transactions": 4, "allow_in_place_tablespaces": "on"}
    compute = start_compute(cache_mib=2, **settings)
    compute.run_sql("create table inherited as select 7 id", database="template1")
    compute.run_sql(
        "create tablespace space location ''",
        "create database logged strategy wal_log",
        "create database copied strategy file_copy",
        "alter database copied set tablespace space",
        "create database dropped",
        "drop database dropped",
        "create table t(id serial primary key) tablespace space",
        "create unlogged table scratch(id int primary key)",
        "insert into scratch values (1)",
        "insert into t default values",
        "begin; select from t for share; insert into t values (-1); prepare transaction 'p'",
        "select from t for share",
    )
    compute.kill()
    compute.start(settings=settings)
    assert compute.run_sql("commit prepared 'p'", "select id from t order by id for update") == [
        (-1,),
        (1,),
    ]
    assert compute.run_sql("select nextval('t_id_seq') > 1") == [(True,)]
    assert compute.run_sql("insert into scratch values (1)", "table scratch") == [(1,)]
    for database in ("logged", "copied"):
        assert compute.run_sql("table inherited", database=database) == [(7,)]
    assert compute.run_sql("select count(*) from pg_ls_dir('base')") == [(4,)]
    compute.run_sql("drop database logged", "create database again strategy file_copy")
    compute.check_relations("--all")


@pytest.mark.parametrize("victim", ["postmaster", "backend"])
def test_crashed_server_is_replaced(create_database, start_compute, victim):
    create_database()
    compute = start_compute()
    compute.run_sql("create table t as select 1 id")
    with compute.open_session() as session, ThreadPoolExecutor() as executor:
        [(backend_pid,)] = session.run_sql("select pg_backend_pid()")
        query = executor.submit(session.run_sql, "do $$ begin loop end loop; end $$")
        os.kill(
            backend_pid if victim == "backend" else compute.get_postmaster_pid(), signal.SIGKILL
        )
        assert isinstance(query.exception(), psycopg2.DatabaseError)
    compute.wait_for_server(2)
    assert compute.run_sql("insert into t values (2)", "table t") == [(1,), (2,)]
    assert compute.read_metric("replacements_total") == 1


def test_sigterm_shuts_down_cleanly_and_keeps_asynchronous_commits(create_database, start_compute):
    create_database()
    compute = start_compute(synchronous_commit="off", wal_writer_delay="10s")
    compute.run_sql("create table t as select 1 id")
    (compute.cache_directory / "other").touch()
    postmaster_pid = compute.get_postmaster_pid()
    compute.stop()
    assert not is_running(postmaster_pid)
    assert "database system is shut down" in compute.read_log()
    assert [path.name for path in compute.cache_directory.iterdir()] == ["other"]
    compute.start()
    assert compute.run_sql("table t") == [(1,)]


def test_start_continues_a_log_that_ends_at_a_segment_boundary(create_database, start_compute):
    create_database("--wal-segsize=1")
    compute = start_compute(autovacuum="off")
    compute.run_sql("create table t as select generate_series(1, 50000)", "select pg_switch_wal()")
    compute.kill()
    assert start_compute().run_sql("insert into t values (0)", "select count(*) from t") == [
        (50001,)
    ]


def test_killed_command_leaves_no_server(create_database, start_compute):
    create_database()
    compute = start_compute()
    pids = [
        compute.get_postmaster_pid(),
        *(pid for (pid,) in compute.run_sql("select pid from pg_stat_activity")),
    ]
    compute.kill()
    wait_until(lambda: not any(map(is_running, pids)), "every server process has exited")


def test_options_cannot_turn_off_durability(create_database, start_compute):
    create_database()
    compute = start_compute(fsync="off", wal_sync_method="open_sync", full_page_writes="on")
    names = ["fsync", "wal_sync_method", "full_page_writes"]
    assert [compute.run_sql(f"show {name}")[0][0] for name in names] == ["on", "fdatasync", "on"]


def test_failed_first_start_names_its_cause(cluster, create_database, start_compute):
    cluster.run("database", "create", "db", "--shards=1")
    with pytest.raises(RuntimeError, match="no consistent PostgreSQL cluster"):
        start_compute()
    cluster.run("database", "delete", "db")
    create_database()
    with pytest.raises(
        RuntimeError, match=r"(?s)exit status 1.*unrecognized configuration parameter"
    ):
        start_compute(no_such_setting=1)
    # The log refuses the record of this change, so no later commit may be acknowledged.
    with pytest.raises(RuntimeError, match=r"(?s)exit status 1.*wal_level=minimal"):
        start_compute(wal_level="minimal", max_wal_senders=0)
    assert start_compute().run_sql("show wal_level") == [("replica",)]


def test_changes_outside_the_wal_are_refused(create_database, start_compute):
    create_database()
    compute = start_compute(wal_level="logical")
    location = compute.directory / "tablespace"
    location.mkdir()
    postgres.grant_to_server_user(location)
    statements = [
        "select pg_create_physical_replication_slot('s')",
        f"create tablespace linked location '{location}'",
    ]
    for statement in statements:
        with pytest.raises(psycopg2.Error, match="Operation not supported"):
            compute.run_sql(statement)
    assert compute.read_log().count("change_refused") == len(statements)
    with pytest.raises(OSError, match="not supported"):
        (compute.mount_point / "pg_hba.conf").write_text("")
    changes = compute.run_sql(
        "select pg_create_logical_replication_slot('s', 'test_decoding', temporary => true)",
        "create table t as select 5 id",
        "select data from pg_logical_slot_get_changes('s', null, null)",
    )
    assert ("table public.t: INSERT: id[integer]:5",) in changes
    assert compute.run_sql("show max_logical_replication_workers") != [("0",)]
    assert compute.read_metric("replacements_total") == 0


def test_old_wal_is_read_from_the_log(create_database, start_compute):
    create_database()
    compute = start_compute(cache_mib=1, max_prepared_transactions=1)
    [(start_lsn,)] = compute.run_sql(
        "create extension pg_walinspect",
        "begin; create table t as select 1 id; prepare transaction 'p'",
        "select pg_current_wal_lsn()",
    )
    emit_messages = (
        "select pg_logical_emit_message(true, '', repeat('x', 30000)) from generate_series(1, 200)"
    )
    compute.run_sql(emit_messages, "select pg_switch_wal()", emit_messages)
    assert sum(path.stat().st_size for path in compute.cache_directory.iterdir()) < 3 * 2**20
    assert compute.run_sql("commit prepared 'p'", "table t") == [(1,)]
    assert compute.run_sql(
        f"select count(*) from pg_get_wal_records_info_till_end_of_wal('{start_lsn}') "
        "where resource_manager = 'LogicalMessage'"
    ) == [(400,)]


def test_prepared_transactions_beside_an_abridged_record_commit(create_database, start_compute):
    create_database()
    compute = start_compute(max_prepared_transactions=2)
    prepare = "begin; insert into t values ({0}); prepare transaction '{0}'"
    emit_message = "select pg_logical_emit_message(true, 'prefix', repeat('x', {} << 20))"
    compute.run_sql("create table t(id int)")
    compute.run_sql(
        prepare.format(1), emit_message.format(70), prepare.format(2), *[emit_message.format(3)] * 4
    )
    assert compute.run_sql("commit prepared '1'", "commit prepared '2'", "table t") == [(1,), (2,)]


def test_health_and_documented_metrics(create_database, start_compute):
    create_database()
    compute = start_compute()
    assert fetch_url(f"{compute.http_url}/health") == "ok\n"
    compute.run_sql("create table t(id int)")
    text = fetch_url(f"{compute.http_url}/metrics")
    promtool = REPOSITORY_DIRECTORY / ".tools/bin/promtool"
    subprocess.run([promtool, "check", "metrics"], input=text, text=True, check=True)
    manual = (REPOSITORY_DIRECTORY / "deploy/metrics.md").read_text()
    section = manual.split("\n## Compute\n")[1].split("\n## ")[0]
    documented = re.findall(
        r"^\| `(\w+)\S*` \| (counter|gauge|histogram) \|", section, re.MULTILINE
    )
    assert set(re.findall(r"# TYPE pagestore_compute_(\w+) (\w+)", text)) == set(documented)
    for name in ("miss", "commit"):
        assert re.search(rf"^pagestore_compute_{name}_seconds_count [1-9]", text, re.MULTILINE)
    alerts = (REPOSITORY_DIRECTORY / "deploy/alerts.yml").read_text()
    assert [name for name in re.findall(r"pagestore_compute_\w+", alerts) if name not in text] == []


@pytest.mark.skipif(
    not postgres.BIN_DIRECTORY.is_relative_to("/usr/lib/postgresql"), reason="needs a package"
)
def test_packaged_programs_of_the_database_version_are_found(
    create_database, start_compute, scratch_directory, monkeypatch
):
    create_database()
    for name, output in [("pg_config", scratch_directory), ("postgres", "postgres (PostgreSQL) 9")]:
        (scratch_directory / name).write_text(f"#!/bin/sh\necho '{output}'\n")
        (scratch_directory / name).chmod(0o755)
    monkeypatch.setattr(postgres, "BIN_DIRECTORY", scratch_directory)
    assert start_compute().run_sql("select 1") == [(1,)]
