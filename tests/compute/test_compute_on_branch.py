"""Computes and mounts on branches."""

from tests.mount.mounting import Mount
from tests.oracle.database import OracleDatabase
from tests.support.compute import Compute
from tests.support.postgres import PostgresServer

QUERY = "SELECT count(*), sum(value) FROM item"


def test_computes_of_parent_and_branch_diverge(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    parent = start_compute()
    parent.run_sql("CREATE TABLE item AS SELECT id, 1 AS value FROM generate_series(1, 20000) id")
    with parent.open_session() as session:
        session.run_sql("BEGIN", "UPDATE item SET value = 2")
        cluster.run("database", "branch", "test", "--from=db")
        session.run_sql("COMMIT")
    with Compute(cluster, "test", scratch_directory / "branch") as branch:
        branch.start()
        assert branch.run_sql(QUERY) == [(20000, 20000)]
        branch.run_sql("DELETE FROM item WHERE id > 5000", "VACUUM item")
        branch.kill()
        assert parent.run_sql(QUERY) == [(20000, 40000)]
        parent.stop()
        cluster.run("verify", "db")
        cluster.run("database", "delete", "db", "--force")
        branch.start()
        assert branch.run_sql(QUERY) == [(5000, 5000)]
        branch.check_relations()
        branch.stop()
    cluster.run("verify", "test")

    # The option only fills the parameter: without --lsn and --time, the target is the newest LSN.
    database = OracleDatabase(cluster, "test", None)
    with Mount(database, "--read-timeout=30", scratch_directory) as mount:
        assert mount.start()["lsn"] == cluster.show_database("test")["commit_lsn"]
        with PostgresServer(mount.mount_point) as server:
            server.start()
            assert server.run_sql(QUERY) == "5000|5000"
