"""Branches under the deletion of relatives, the loss of etcd, and damage to layers."""

import copy
import itertools

import pytest
from pagestore import Relation

from tests.faults import actions
from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    open_client,
)
from tests.faults.test_recovery_with_damage import recover_metadata
from tests.support.cluster import wait_until
from tests.support.postgres import format_lsn
from tests.support.stored_objects import flip_bit, list_objects, run_scrub
from tests.support.wal_generator import (
    PAGE_SIZE,
    TABLESPACE_OID,
    XLOG_MANAGER,
    WalGenerator,
    make_key,
)

XLOG_NOOP = 0x20
OTHER_RELATION = Relation(TABLESPACE_OID, 5, 16000)
DROPPED_KEY = make_key(0, Relation(TABLESPACE_OID, 6, 16384))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(
        *SMALL_CLUSTER,
        "--controller-options=collection-interval=0.5",
        "--shard-server-options=compaction-fanout=2,layer-compression=none",
        has_hooks=True,
    )


def create_branch(cluster, name, parent_name, wal):
    lsn_option = f"--lsn={format_lsn(wal.end_lsn)}"
    cluster.run("database", "branch", name, f"--from={parent_name}", lsn_option)
    return copy.deepcopy(wal)


def flush_database(cluster, name):
    """The creation of a branch flushes its parent."""
    cluster.run("database", "branch", "temporary", f"--from={name}")
    cluster.run("database", "delete", "temporary", "--force")


def find_layer(cluster, name, relation_number, block):
    """Returns the file that has the newest version of a page."""
    options = [f"--relation={TABLESPACE_OID}/5/{relation_number}", f"--block={block}"]
    history = cluster.run_json("page", "explain", name, *options)
    return cluster.directory / "objects" / history["versions"][0]["source"]


def list_database_objects(cluster):
    return [path for path in cluster.directory.glob("objects/databases/**/*") if path.is_file()]


def test_each_order_of_deletion_spares_relatives_and_leaves_no_object(cluster):
    orders = list(itertools.permutations(range(3)))
    wals = {}
    for family in range(len(orders)):
        names = [f"family{family}-{depth}" for depth in range(3)]
        wals[names[0]] = create_loaded_database(cluster, names[0], "--retention=0")
        for parent_name, name in itertools.pairwise(names):
            wals[name] = create_branch(cluster, name, parent_name, wals[parent_name])
            wals[name].append_page_image(make_key(64))  # The histories differ from here on.
            append_pages(cluster, name, wals[name])
            append_pages(cluster, parent_name, wals[parent_name], 4)
            flush_database(cluster, parent_name)
    for step in range(3):
        actions.erase_shard_caches(cluster)
        for name, wal in wals.items():
            assert_pages_match(cluster, name, wal)
        directories = []
        for family, order in enumerate(orders):
            name = f"family{family}-{order[step]}"
            database_id = cluster.run_json("database", "delete", name, "--force")["id"]
            directories.append(cluster.directory / f"objects/databases/{database_id}/shards")
            del wals[name]
        cluster.restart_node("controller-1")
        wait_until(
            lambda paths=directories: not any(any(path.glob("*.manifest")) for path in paths),
            "the deleted databases are purged",
            300,
        )
    wait_until(lambda: not list_database_objects(cluster), "the object store is empty", 300)


def test_acknowledged_branch_survives_loss_of_etcd(cluster):
    parent_wal = create_loaded_database(cluster, "parent", "--retention=0")
    wal = create_branch(cluster, "child", "parent", parent_wal)
    cluster.kill_all_nodes()
    recover_metadata(cluster)
    cluster.start()
    for _ in range(4):
        append_pages(cluster, "parent", parent_wal, 4)
        flush_database(cluster, "parent")
    cluster.run("database", "delete", "parent", "--force")
    actions.erase_shard_caches(cluster)
    append_pages(cluster, "child", wal)
    assert_pages_match(cluster, "child", wal)


def test_branches_during_splits_and_merges_of_parent(cluster):
    wal = create_loaded_database(cluster, "parent", "--stripe-size=2")
    wals = {}
    for index in range(8):
        shards = cluster.show_database("parent")["shards"]
        ids = [shard["id"] for shard in shards if shard["state"] == "active"]
        words = ["split"] if len(ids) == 1 else ["merge", f"--with={ids[1]}"]
        wal.append_page_delta(make_key(index))
        point = copy.deepcopy(wal)
        append_pages(cluster, "parent", wal)
        command = cluster.start_command("shard", *words, "parent", f"--shard={ids[0]}")
        wals[f"child{index}"] = create_branch(cluster, f"child{index}", "parent", point)
        assert command.wait(120) == 0, command.communicate()
    actions.erase_shard_caches(cluster)
    for name, point in wals.items():
        assert_pages_match(cluster, name, point)


def create_merged_layer(cluster):
    """Returns the WAL of "grandchild", and a layer with pages of it and of both its ancestors."""
    wal = create_loaded_database(cluster, "parent")
    wal.append_page_image(DROPPED_KEY)
    wal.append_database_drop(DROPPED_KEY.relation.database_oid)
    wal.pages[DROPPED_KEY] = bytes(PAGE_SIZE)
    for block, names in enumerate(itertools.pairwise(["parent", "child", "grandchild"])):
        wal.append_page_image(make_key(block, OTHER_RELATION))
        point = copy.deepcopy(wal)
        point.take_chunk()
        wal.append_page_image(make_key(block, OTHER_RELATION))
        append_pages(cluster, names[0], wal)
        wal = create_branch(cluster, names[1], names[0], point)
    wal.append_page_image(make_key(2, OTHER_RELATION))

    def find_merged_layer():
        append_pages(cluster, "grandchild", wal)
        flush_database(cluster, "grandchild")
        layers = {find_layer(cluster, "grandchild", 16000, block) for block in range(3)}
        return len(layers) == 1 and layers.pop()

    wait_until(find_merged_layer, "a compaction has merged the inherited layers")
    cluster.activate_hook("hold.storage.compaction")
    actions.erase_shard_caches(cluster)
    return wal, find_layer(cluster, "grandchild", 16000, 2)


def delete_parent_and_its_log(cluster):
    database_id = cluster.run_json("database", "delete", "parent", "--force")["id"]
    pattern = f"objects/databases/{database_id}/log/*/*"
    wait_until(
        lambda: not any(cluster.directory.glob(pattern)),
        "the parent's archive is erased",
        timeout_seconds=130,  # docs/operations.md allows 2 minutes and the time to delete.
    )


def test_logs_of_ancestors_repair_a_merged_layer(cluster):
    wal, layer = create_merged_layer(cluster)
    layer.unlink()
    actions.erase_shard_caches(cluster)
    assert run_scrub(cluster)["unrepaired_count"] == 0
    assert_pages_match(cluster, "grandchild", wal)


def test_remaining_logs_repair_their_part_of_a_merged_layer(cluster):
    wal, layer = create_merged_layer(cluster)
    delete_parent_and_its_log(cluster)
    cluster.activate_hook("fault.storage.expire_repair_timeout")
    keys = [make_key(block, OTHER_RELATION) for block in range(3)]
    for key in keys:
        flip_bit(layer, layer.read_bytes().index(wal.pages[key][100:132]))
    actions.erase_shard_caches(cluster)
    run_scrub(cluster)
    wal.pages = {key: wal.pages[key] for key in [*keys[1:], DROPPED_KEY]}
    assert_pages_match(cluster, "grandchild", wal)
    with pytest.raises(RuntimeError, match="corruption"):
        cluster.run("page", "get", "grandchild", "--relation=1663/5/16000", "--block=0")


def test_second_partial_repair_quarantines_a_folded_image(cluster):
    cluster.run("database", "create", "parent", "--shards=1")
    wal = WalGenerator()
    keys = [make_key(block, OTHER_RELATION) for block in range(33)]
    for key in keys[:-1]:
        wal.append_page_image(key)
    with open_client(cluster) as client:
        client.open_database("parent").open_writer().append(wal.take_chunk())
        wal = create_branch(cluster, "child", "parent", wal)
        # The child changes every key, so no folded version has an LSN of the parent's log.
        for key in keys[:-1]:
            wal.append_page_delta(key)
        wal.append_page_image(keys[-1])
        client.open_database("child").open_writer().append(wal.take_chunk())
    wal = create_branch(cluster, "grandchild", "child", wal)
    cluster.run("database", "set-retention", "grandchild", "--retention=0")
    wait_until(
        lambda: cluster.show_database("grandchild")["retention_lsn"] == format_lsn(wal.end_lsn),
        "retention has reached the branch point",
        300,
    )
    cluster.run("database", "set-retention", "grandchild", "--retention=3600")

    def is_history_folded():
        append_pages(cluster, "grandchild", wal)
        flush_database(cluster, "grandchild")
        options = ["--relation=1663/5/16000", "--block=0"]
        return len(cluster.run_json("page", "explain", "grandchild", *options)["versions"]) == 1

    wait_until(is_history_folded, "a compaction has folded the inherited history", 300)
    cluster.activate_hook("hold.storage.compaction")
    cluster.activate_hook("fault.storage.expire_repair_timeout")
    delete_parent_and_its_log(cluster)
    actions.erase_shard_caches(cluster)
    for block in (4, 24):
        layer = find_layer(cluster, "grandchild", 16000, block)
        flip_bit(layer, layer.read_bytes().index(wal.pages[keys[block]][100:132]))
        actions.erase_shard_caches(cluster)
        run_scrub(cluster)
        with pytest.raises(RuntimeError, match="is quarantined"):
            cluster.run("page", "get", "grandchild", "--relation=1663/5/16000", f"--block={block}")


def test_repair_of_inherited_layer_keeps_an_expired_drop(cluster):
    cluster.run("database", "create", "parent", "--shards=4", "--stripe-size=1")
    wal = WalGenerator()
    dropped_keys = [make_key(block, DROPPED_KEY.relation) for block in range(32)]
    for key in [*dropped_keys, *map(make_key, range(32))]:
        wal.append_page_image(key)
    wal.append_database_drop(DROPPED_KEY.relation.database_oid)  # Most shards get only its barrier.
    wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, bytes(8))  # Retention can pass the barrier.
    wal.pages |= dict.fromkeys(dropped_keys, bytes(PAGE_SIZE))
    with open_client(cluster) as client:
        client.open_database("parent").open_writer().append(wal.take_chunk())
    flush_database(cluster, "parent")
    assert list_objects(cluster, "barriers")
    cluster.run("database", "set-retention", "parent", "--retention=0")
    wait_until(lambda: not list_objects(cluster, "barriers"), "the drop has expired", 300)
    create_branch(cluster, "child", "parent", wal)
    assert_pages_match(cluster, "child", wal)
    for layer in list_objects(cluster, "layer"):
        layer.unlink(missing_ok=True)
    actions.erase_shard_caches(cluster)
    assert run_scrub(cluster)["unrepaired_count"] == 0
    assert_pages_match(cluster, "child", wal)
