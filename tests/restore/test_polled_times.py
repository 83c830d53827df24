"""`database show --times` does not hold retention back."""

import time

from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import PostgresServer, create_scratch_directory, parse_lsn


@open_bug("bug-polling-times-stops-retention", is_race=True)
def test_retention_advances_while_a_monitor_polls(start_cluster):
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
        for index in range(48):
            if index % 20 == 0:
                cluster.run("database", "show", "db", "--times")
            source.mark_lsn()
            time.sleep(0.5)
        retention = cluster.run_json("database", "retention", "db")
        check_promise(parse_lsn(retention["retention_lsn"]) > first_lsn, str(retention))
