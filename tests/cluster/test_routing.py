"""Each piece of a stock PostgreSQL record reaches its owner and no other of 64 shards."""

from collections import Counter

import pytest

from tests.support import postgres

HEAP_BLOCK = 9
FSM_LEAF_BLOCK = 2


@pytest.fixture(scope="module")
def insertion():
    """Yields a backup, WAL and the LSNs around one insert that fills an all-visible page."""
    with postgres.create_scratch_directory() as directory:
        settings = {"full_page_writes": "off"}
        with postgres.PostgresServer.initialize(directory / "server", settings, ()) as server:
            server.start()
            backup_directory = server.take_base_backup(directory / "backup")
            server.run_sql(
                """CREATE TABLE items AS SELECT repeat('x', 1100) FROM generate_series(1, 69);
                VACUUM items"""
            )
            # The first statement loads the catalog caches, which can prune catalog pages.
            lines = server.run_sql(
                """EXPLAIN INSERT INTO items VALUES (repeat('y', 1100)) RETURNING ctid;
                BEGIN;
                SELECT pg_current_wal_insert_lsn();
                INSERT INTO items VALUES (repeat('y', 1100)) RETURNING ctid;
                SELECT pg_current_wal_insert_lsn();
                COMMIT"""
            ).splitlines()
            before_lsn, ctid, after_lsn = lines[-3:]
            assert ctid == f"({HEAP_BLOCK},7)"
            path = server.run_sql("SELECT pg_relation_filepath('items')")
            server.mark_lsn()
            yield {
                "create_option": f"--from-base-backup={backup_directory}",
                "append_option": f"--wal-directory={server.wal_directory}",
                "relation": path.replace("base", "1663"),
                "before_lsn": before_lsn,
                "after_lsn": after_lsn,
            }


def create_database(start_cluster, insertion, defect=None):
    cluster = start_cluster("--shard-servers=2", "--memory-mib=1024", has_hooks=True)
    if defect:
        cluster.activate_hook(defect)
        cluster.activate_hook("defect.shard.skip_audit")  # It would refuse the page first.
    options = ["--shards=64", "--stripe-size=1", insertion["create_option"]]
    cluster.run("database", "create", "db", *options)
    return cluster


def append_and_verify(cluster, insertion, lsn):
    cluster.run("wal", "append", "db", insertion["append_option"], f"--until-lsn={lsn}")
    return cluster.run("verify", "db", f"--lsn={lsn}", check=False)


def count_pieces(cluster):
    """Returns the pieces that the primaries have ingested, by shard ID and kind."""
    replicas = cluster.run_json("shard", "status", "db")["replicas"]
    primaries = {replica["id"]: replica for replica in reversed(replicas)}
    assert len(primaries) == 64
    return Counter(
        {
            (shard_id, kind): count
            for shard_id, replica in primaries.items()
            for kind, count in replica["piece_counts"].items()
        }
    )


def find_owner_id(cluster, insertion, fork, block):
    key_options = [f"--relation={insertion['relation']}", f"--fork={fork}", f"--block={block}"]
    return cluster.run_json("page", "explain", "db", *key_options)["owner"]["id"]


def test_heap_vm_and_fsm_pieces_reach_three_shards_and_no_other(start_cluster, insertion):
    cluster = create_database(start_cluster, insertion)
    assert append_and_verify(cluster, insertion, insertion["before_lsn"]).returncode == 0
    previous_counts = count_pieces(cluster)
    assert append_and_verify(cluster, insertion, insertion["after_lsn"]).returncode == 0
    deliveries = count_pieces(cluster) - previous_counts

    page_pieces = {
        (find_owner_id(cluster, insertion, "main", HEAP_BLOCK), "block_delta"): 1,
        (find_owner_id(cluster, insertion, "vm", 0), "vm_clear"): 1,
        (find_owner_id(cluster, insertion, "fsm", FSM_LEAF_BLOCK), "fsm_candidate"): 1,
    }
    assert len({shard_id for shard_id, _ in page_pieces}) == 3
    # A fork's size key is hashed with its block 0. The router omits a size that it knows.
    size_pieces = {
        (find_owner_id(cluster, insertion, "main", 0), "size_extension"),
        (find_owner_id(cluster, insertion, "vm", 0), "size_extension"),
        (find_owner_id(cluster, insertion, "fsm", 0), "size_candidate"),
    }
    assert {key: deliveries[key] for key in deliveries.keys() - size_pieces} == page_pieces


@pytest.mark.parametrize(
    ("defect", "fork"), [("drop_vm_clears", "vm"), ("drop_fsm_candidates", "fsm")]
)
def test_verify_fails_when_implicit_updates_are_dropped(start_cluster, insertion, defect, fork):
    cluster = create_database(start_cluster, insertion, f"defect.router.{defect}")
    result = append_and_verify(cluster, insertion, insertion["after_lsn"])
    assert result.returncode == 1
    assert f"{insertion['relation']}:{fork}:" in (result.stdout + result.stderr).decode()
