"""What counts as damage of a layer or manifest, and what starts its repair."""

import json
import time
from pathlib import Path

import pytest
from pagestore import ForkId, PagestoreError, Relation

from tests.faults.minio import CREDENTIALS
from tests.faults.test_recovery_with_damage import flush_shard
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import format_lsn
from tests.support.stored_objects import (
    flip_bit,
    list_objects,
    parse_object_id,
    run_scrub,
    wait_for_log_removal,
)
from tests.support.wal_generator import TABLESPACE_OID, WalGenerator, count_wrong_pages, make_key


def test_unreadable_sector_of_stored_layer_is_repaired(disks, start_small_cluster, start_checker):
    store = disks.mount_faulty_file_system("objects")
    cluster = start_small_cluster(
        f"--object-store={store.mount_point}",
        "--shard-server-options=compaction-fanout=32",
        shard_server_count=1,
        hook_names=["hold.storage.compaction"],
    )
    checker = start_checker(cluster, shards=1, flush_interval_ms=1000)
    wait_until(lambda: len(list(store.mount_point.rglob("*.manifest"))) >= 2, "two publications")
    checker.assert_promises_kept()
    cluster.erase_disk("shard-1")
    layer = min(store.mount_point.rglob("*.layer"), key=lambda path: path.stat().st_mtime)
    store.add_bad_sector(layer)
    cluster.start_node("shard-1")

    report = wait_until(lambda: (r := run_scrub(cluster)).get("findings") and r, "a scrub finds it")
    assert [(Path(f["name"]).name, f["repaired_from"]) for f in report["findings"]] == [
        (layer.name, "log")
    ]
    checker.verify_pages()


@pytest.mark.parametrize("uses_s3", [True, False])
def test_unreadable_unpublished_layer_is_ingested_again(
    disks, minio, start_small_cluster, start_checker, uses_s3
):
    def count_publications():
        return cluster.sum_metric("pagestore_storage_publications_total")

    def list_layers():
        return set(cache.mount_point.rglob("*.layer"))

    cache, store = map(disks.mount_faulty_file_system, ["cache", "objects"])
    cluster = start_small_cluster(
        f"--object-store={minio.bucket_url if uses_s3 else store.mount_point}",
        "--shard-server-options=compaction-fanout=32",
        shard_server_count=1,
        hook_names=["hold.storage.compaction"],
        environment=CREDENTIALS,
    )
    cluster.erase_disk("shard-1")
    Path(cluster.get_node("shard-1").data_directory).symlink_to(cache.mount_point)
    cluster.start_node("shard-1")
    checker = start_checker(cluster, shards=1, flush_interval_ms=1000)
    wait_until(lambda: count_publications() >= 3, "the shard publishes")

    with cluster.hold_at_hook("hold.storage.flush"):
        cluster.wait_for_hook("hold.storage.flush")
        minio.begin_outage("kill")
        store.add_fault("fail")
        earlier_layers = list_layers()
    cache.add_bad_sector(min(wait_until(lambda: list_layers() - earlier_layers, "a flush")))
    minio.end_outage("kill")
    store.remove_faults()

    publication_count = count_publications()
    wait_until(lambda: count_publications() > publication_count + 2, "the shard publishes", 90)
    assert "shard_rewound" in Path(cluster.get_node("shard-1").log_file).read_text()
    checker.assert_promises_kept()


def test_scrub_of_resumed_primary_reports_no_collected_manifest(start_small_cluster, create_client):
    def advance_retention():
        lsn = format_lsn(writer.append(generator.make_chunk(64)))
        wait_until(
            lambda: cluster.show_database("db")["retention_lsn"] == lsn, "retention advances"
        )

    cluster = start_small_cluster("--controller-options=collection-interval=0.5")
    cluster.run("database", "create", "db", "--shards=4", "--stripe-size=4", "--retention=0")
    generator, writer = WalGenerator(), create_client(cluster).open_database("db").open_writer()
    for _ in range(3):
        advance_retention()
        primary_name = cluster.show_database("db")["shards"][0]["server"]
        manifests = list_objects(cluster, "manifest")
        cluster.pause_node(primary_name)
        try:
            advance_retention()
            wait_until(lambda m=manifests: not any(map(Path.exists, m)), "manifests are collected")
            scrub = cluster.start_command("scrub", "db", "--rate-mib=500")
            time.sleep(0.3)  # The request usually reaches the paused server's socket.
        finally:
            cluster.resume_node(primary_name)
        assert json.loads(scrub.communicate()[0])["findings"] == []


def test_manifest_that_the_controller_cannot_read_is_repaired(start_small_cluster, create_client):
    def is_parent_published():
        replicas = cluster.run_json("shard", "status", "db")["replicas"]
        return any(r["id"] == 1 and r["published_lsn"] == format_lsn(lsn) for r in replicas)

    cluster = start_small_cluster(shard_server_count=1)
    cluster.run("database", "create", "db", "--shards=1")
    generator, database = WalGenerator(), create_client(cluster).open_database("db")
    lsn = database.open_writer().append(generator.make_chunk(64))
    cluster.run("shard", "split", "db", "--shard=1")
    wait_until(is_parent_published, "the sealed parent has flushed")
    for path in list_objects(cluster, "manifest"):
        flip_bit(path, path.stat().st_size - 1)

    cluster.run("database", "lease", "db", f"--lsn={format_lsn(lsn)}", "--duration=86400")
    findings = cluster.run_json("scrub", "--report-only")["findings"]
    assert findings and all(finding["repaired_from"] for finding in findings)
    cluster.restart_node("shard-1")
    assert count_wrong_pages(database, generator.pages, lsn) == 0


def test_layer_that_fails_the_checksum_of_minio_is_repaired(
    minio, start_small_cluster, create_client
):
    cluster = start_small_cluster(f"--object-store={minio.bucket_url}", environment=CREDENTIALS)
    cluster.run("database", "create", "db", "--shards=1")
    generator, database = WalGenerator(), create_client(cluster).open_database("db")
    lsn = database.open_writer().append(generator.make_chunk(200, 200))
    flush_shard(cluster, lsn)
    for path in minio.find_paths("**/*.layer/*/part.1"):  # A fenced flush can have left one too.
        flip_bit(path, 100)

    report = run_scrub(cluster)
    assert report["findings"] and report["unrepaired_count"] == 0, report
    for name in ("shard-1", "shard-2"):
        cluster.erase_disk(name)
    cluster.start()
    assert count_wrong_pages(database, generator.pages, lsn) == 0


@pytest.mark.parametrize(
    "loss",
    ["block", pytest.param("file", marks=open_bug("bug-lost-size-block-fails-new-relations"))],
)
def test_lost_size_block_fails_no_later_relation(start_small_cluster, create_client, loss):
    def create_relations(first_number):
        relations = [Relation(TABLESPACE_OID, 5, first_number + index) for index in range(60)]
        for relation in relations:
            generator.append_fork_creation(relation)
        return [ForkId(relation) for relation in relations], writer.append(generator.take_chunk())

    cluster = start_small_cluster(
        "--controller-options=collection-interval=0.5",
        "--shard-server-options=compaction-fanout=32",
        shard_server_count=1,
        hook_names=["hold.storage.compaction", "fault.storage.expire_repair_timeout"],
    )
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    generator, database = WalGenerator(), create_client(cluster).open_database("db")
    writer = database.open_writer()
    lost_fork_ids, _ = create_relations(20000)
    for _ in range(20):  # The log is released in whole archive objects.
        for _ in range(400):
            generator.append_page_image(make_key(0), is_compressible=True)
        writer.append(generator.take_chunk())
    wait_until(lambda: database.get_log_status().first_index > 1, "the log is released", 180)
    wait_for_log_removal(cluster, database.get_log_status().first_index)
    cluster.kill_node("shard-1")
    layer = min(list_objects(cluster, "layer"), key=parse_object_id)
    if loss == "block":
        flip_bit(layer, 20)  # Size keys sort first.
    else:
        layer.unlink()
    cluster.start_node("shard-1")
    wait_until(lambda: run_scrub(cluster).get("unrepaired_count"), "the block is lost")

    wait_until(
        lambda: cluster.sum_metric("pagestore_storage_quarantine_entries"), "it is quarantined"
    )
    fork_ids, lsn = create_relations(30000)
    with pytest.raises(PagestoreError, match="is quarantined"):
        database.get_block_counts(lost_fork_ids, lsn)
    try:
        database.get_block_counts(fork_ids, lsn)
    except PagestoreError as error:
        check_promise("is quarantined" not in str(error), str(error))
        raise
