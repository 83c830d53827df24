"""Databases of several major versions in one cluster."""

import pytest

from tests.mount.conftest import skip_without_fuse
from tests.oracle.recording import Recording
from tests.support import postgres

SCRIPT = """CREATE TABLE t AS SELECT generate_series(1, 5000) AS id; CREATE INDEX ON t (id);
    VACUUM t; DELETE FROM t WHERE id % 3 = 0; VACUUM FREEZE t; UPDATE t SET id = 0 WHERE id < 900"""


def test_each_database_accepts_only_the_wal_of_its_version(
    select_version, start_server, create_database
):
    servers, databases = {}, {}
    for version in postgres.BIN_DIRECTORIES:
        select_version(version)
        servers[version] = start_server()
        databases[version] = create_database(Recording.start(servers[version]), 2, 8)
        servers[version].run_sql(SCRIPT)
    for version, other_version in [(15, 18), (16, 15), (17, 16), (18, 17)]:
        select_version(version)
        database, other_server = databases[version], servers[other_version]
        assert database.run_json_command("database", "show")["postgres_version"] == version
        start_lsn = database.get_commit_lsn()
        message = f"is PostgreSQL {other_version}, but the database has major_version={version}"
        with pytest.raises(RuntimeError, match=message):
            database.append(wal_directory=other_server.wal_directory)
        with pytest.raises(RuntimeError, match=message):
            database.run_command("wal", "follow", f"--source={other_server.conninfo}")
        assert database.get_commit_lsn() == start_lsn
        database.ingest_and_compare([servers[version].mark_lsn()])


def test_compute_of_another_version_fences_nobody(select_version, cluster, start_compute):
    skip_without_fuse()
    select_version(17)
    options = ["--shards=2", "--initdb", f"--bin-directory={postgres.BIN_DIRECTORY}"]
    cluster.run("database", "create", "db", *options)
    select_version(15)
    compute = start_compute(options[-1])
    with pytest.raises(RuntimeError, match=r"major_version=17, but .*\) 15.*--bin-directory"):
        start_compute()
    assert compute.run_sql("create table t as select 7", "table t") == [(7,)]
