"""A shard of a complete import answers for a user's tablespace while another shard is down."""

import pytest
from pagestore import Fork, ForkId, PageKey, PagestoreError, Relation

from tests.faults import actions
from tests.support.postgres import PostgresServer, create_scratch_directory, grant_to_server_user
from tests.support.wal_generator import make_key

TABLESPACE_CHECK_KEY = make_key(0, Relation(0, 10, 10))
SIZE_BLOCK = 0xFFFFFFFF


@pytest.mark.parametrize("has_refused_read", [True, False])
def test_size_is_served_without_the_other_shard(start_cluster, create_client, has_refused_read):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    actions.wait_until_servers_are_up(cluster)
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "source", {}) as source,
    ):
        source.start()
        (directory / "linked").mkdir()
        grant_to_server_user(directory / "linked")
        source.run_sql(f"CREATE TABLESPACE linked LOCATION '{directory}/linked'")
        for index in range(24):
            source.run_sql(f"CREATE TABLE item_{index} TABLESPACE linked AS SELECT 1")
        rows = source.run_sql("""SELECT t.oid, 5, relfilenode FROM pg_class, pg_tablespace t
            WHERE relname LIKE 'item_%' AND spcname = 'linked'""")
        cluster.run("database", "create", "db", f"--source={source.conninfo}", "--shards=2")
        source.mark_lsn()
        cluster.run("wal", "append", "db", *source.get_wal_options())
    database = create_client(cluster, 10).open_database("db")
    lsn, shard_map = database.get_commit_lsn(), database.get_route().map
    server_names = {shard["id"]: shard["server"] for shard in cluster.show_database("db")["shards"]}
    assert len(set(server_names.values())) == 2
    lost_shard_id = shard_map.find_owner(TABLESPACE_CHECK_KEY, lsn).id

    def is_on_surviving_shard(relation):
        keys = [PageKey(relation, Fork.MAIN, block) for block in (0, SIZE_BLOCK)]
        return all(shard_map.find_owner(key, lsn).id != lost_shard_id for key in keys)

    relations = [Relation(*map(int, row.split("|"))) for row in rows.splitlines()]
    relation = next(filter(is_on_surviving_shard, relations))
    if has_refused_read:
        with pytest.raises(PagestoreError, match="consistency point"):
            database.get_page(make_key(0, relation), 0x2000028)

    cluster.kill_node("controller-1", server_names[lost_shard_id])

    assert database.get_page(make_key(0, relation), lsn).is_present
    assert database.get_block_count(ForkId(relation, Fork.MAIN), lsn) == 1
