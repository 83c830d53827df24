"""Repeated commands that read the oldest retained LSN do not hold retention back."""

import pytest

from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory, parse_lsn


@pytest.mark.parametrize("command", ["database show db --times", "verify db --lsn={}"])
def test_retention_advances_while_a_monitor_polls(start_cluster, command):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "source", {}) as source,
    ):
        source.start()
        source_option = f"--source={source.conninfo}"
        cluster.run("database", "create", "db", "--shards=1", "--retention=2", source_option)
        cluster.start_command("wal", "follow", "db", source_option)
        first_lsn = source.mark_lsn()
        wait_until(
            lambda: parse_lsn(cluster.show_database("db")["commit_lsn"]) > first_lsn,
            "the log has passed the end of the base backup",
        )

        def poll_retention_lsn():
            source.mark_lsn()
            cluster.run(*command.format(cluster.show_database("db")["commit_lsn"]).split())
            return parse_lsn(cluster.run_json("database", "retention", "db")["retention_lsn"])

        poll_retention_lsn()
        later_lsn = source.mark_lsn()
        wait_until(lambda: poll_retention_lsn() > later_lsn, "retention advances", 200)
