"""A start drops the directories of databases without a row in pg_database, and no others."""

from tests.compute.test_cancelled_statements import CREATE_TABLESPACE
from tests.support.cluster import wait_until

DELETION = "delete from pg_database where datname = '{}'"


def test_start_drops_only_the_database_without_a_row(cluster, create_database, start_compute):
    create_database()
    settings = {"autovacuum": "off", "max_prepared_transactions": 1}
    compute = start_compute(**settings)
    compute.run_sql(*CREATE_TABLESPACE)
    compute.run_sql("create table item tablespace space as select 1", database="template1")
    kept_names = ["renamed", "locked", "prepared", "uncommitted"]
    compute.run_sql(*(f"create database {name}" for name in kept_names))
    compute.run_sql("create database orphan oid 30000", "checkpoint")
    replica = start_compute("--read-only")
    with compute.open_session() as session, compute.open_session() as locker:
        session.run_sql("begin", "alter database renamed rename to other", "rollback")
        # This row gets a multixact with an aborted update.
        locker.run_sql("begin", "select from pg_database where datname = 'locked' for key share")
        session.run_sql("begin", "alter database locked connection limit 9", "rollback")
        session.run_sql("begin", DELETION.format("prepared"), "prepare transaction 'first'")
        session.run_sql("begin", DELETION.format("uncommitted"))
        # Has the effect of a DROP DATABASE that has logged no removal.
        compute.run_sql(DELETION.format("orphan"))
        compute.kill()

    def list_directories(server):
        patterns = ["base/30000", "pg_tblspc/*/*/30000"]
        return [path for pattern in patterns for path in server.mount_point.glob(pattern)]

    assert len(list_directories(replica)) == 2
    compute.start(settings=settings)
    assert list_directories(compute) == []
    wait_until(lambda: not list_directories(replica), "the replica has replayed the drop")
    for name in kept_names:
        assert compute.run_sql("table item", database=name) == [(1,)]
    compute.run_sql("rollback prepared 'first'", "create database again oid 30000")
    compute.stop()
    cluster.verify_database("db")
