"""Evidence in the log takes effect although its shard expires it or loses its result."""

import json
import signal
from pathlib import Path

from tests.cluster.test_replay_verification import NO_DIGESTS, WORKLOAD, run_workload
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.test_quarantine import (
    advance_retention,
    append_altered_prune,
    create_database,
    kill_shard_servers,
    read_fsm_leaf,
    source,
)
from tests.faults.test_undetected_replay_errors import defective_cluster, run_benchmark
from tests.support.cluster import wait_until
from tests.support.wal_generator import WalGenerator, make_key

__all__ = ["create_database", "defective_cluster", "run_workload", "source"]


def test_retention_does_not_discard_evidence_against_a_copied_version(create_database, source):
    database = create_database(
        FAST_RETENTION_OPTION, "--shard-server-options=compaction-fanout=2", holds_verifier=True
    )
    database.log_hint_images(4000)
    database.append_altered_record()
    source.run_sql("CREATE DATABASE clone TEMPLATE postgres STRATEGY FILE_COPY OID 50000")
    advance_retention(database, database.append_evidence())
    metric_name = 'pagestore_storage_written_bytes_total{cause="compaction"}'
    compacted_bytes = database.cluster.read_metrics("shard-1")[metric_name]

    def has_compacted():
        source.run_sql("CHECKPOINT; UPDATE filler SET note = note")
        advance_retention(database, database.append_wal())
        return database.cluster.read_metrics("shard-1")[metric_name] > compacted_bytes

    wait_until(has_compacted, "the history is dropped")
    lsn = database.append_wal()
    copied_relation = database.relation.replace("/5/", "/50000/")
    assert database.read_page_state(lsn, copied_relation) == "quarantined"


def test_manifest_that_is_rebuilt_from_the_log_has_the_findings_of_audits(defective_cluster):
    cluster = defective_cluster
    run_benchmark(cluster, WORKLOAD.replace("shards = 4", "shards = 1") + NO_DIGESTS)
    finding = json.loads(cluster.run("--json", "audit", "db", check=False).stdout)["findings"][0]
    relation, fork, block = finding["key"].split(":")
    command = ["page", "get", "db", f"--relation={relation}", f"--fork={fork}", f"--block={block}"]
    cluster.run("shard", "split", "db", "--shard=1")  # Publishes a position after the findings.
    kill_shard_servers(cluster)
    for path in cluster.directory.glob("objects/databases/*/shards/*.manifest*"):
        path.write_bytes(b"damaged")
    for node in cluster.list_nodes("shard-server"):
        cluster.erase_disk(node.name)
    cluster.start()

    def is_refused():
        result = cluster.run(*command, f"--lsn={finding['last_lsn']}", check=False)
        assert result.returncode == 1, "the page is served again"
        return b"evidence=audit" in result.stderr

    wait_until(is_refused, "the manifest is repaired")


def count_sockets(pid):
    return sum(path.is_socket() for path in Path(f"/proc/{pid}/fd").iterdir())


def test_audit_compares_the_retained_part_of_a_window(start_small_cluster, create_client):
    cluster = start_small_cluster(FAST_RETENTION_OPTION, shard_server_count=1)
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()

    def append_pages(blocks):
        for block in blocks:
            wal.append_page_image(make_key(block))
        writer.append(wal.take_chunk())
        return wal.end_lsn

    def get_route():
        return create_client(cluster).open_database("db").get_route()

    first_lsn = append_pages([0])
    wait_until(lambda: get_route().retention_lsn == first_lsn, "retention has started")
    # Retention cannot reach its target while the shard is paused.
    cluster.pause_node("shard-1")
    expiring_lsn = append_pages(range(5))
    wait_until(lambda: get_route().retention_target_lsn == expiring_lsn, "retention has a target")
    cluster.run("database", "set-retention", "db", "--retention=3600")
    append_pages(range(5, 8))
    audit = cluster.start_command("audit", "db")
    wait_until(lambda: count_sockets(audit.pid) >= 3, "the audit has its route and reads the log")
    audit.send_signal(signal.SIGSTOP)
    cluster.resume_node("shard-1")
    wait_until(lambda: get_route().retention_lsn == expiring_lsn, "retention has advanced")
    audit.send_signal(signal.SIGCONT)
    output, error_text = audit.communicate(timeout=120)
    assert audit.returncode == 0, error_text
    assert json.loads(output)["page_count"] == 3


def test_heap_page_that_fails_its_digest_quarantines_its_fsm_leaf(run_workload):
    cluster, _ = run_workload(WORKLOAD, "replay.write_wrong_byte", "shard.skip_audit")
    command = ["--json", "scrub", "db", "--rate-mib=200"]
    wait_until(lambda: b":fsm:" in cluster.run(*command, check=False).stdout, "a leaf has failed")


def test_fsm_leaf_is_refused_while_the_evidence_against_a_slot_is_queued(create_database):
    database = create_database(holds_verifier=True)
    append_altered_prune(database)
    assert read_fsm_leaf(database, database.append_evidence()).returncode == 1


def test_cached_fsm_leaf_is_refused_while_the_evidence_against_a_slot_is_queued(create_database):
    database = create_database(holds_verifier=True)
    append_altered_prune(database)
    assert read_fsm_leaf(database, database.append_wal()).returncode == 0
    assert b"is quarantined" in read_fsm_leaf(database, database.append_evidence()).stderr


def test_cached_fsm_leaf_is_refused_once_its_heap_page_is(create_database):
    database = create_database(holds_verifier=True)
    failed_lsn = append_altered_prune(database)
    assert read_fsm_leaf(database, database.append_wal()).returncode == 0
    lsn = database.append_evidence()
    assert database.read_page_state(failed_lsn) == "quarantined"
    assert b"is quarantined" in read_fsm_leaf(database, lsn).stderr


def test_scrub_brings_the_evidence_in_an_idle_tail_to_a_sealed_shard(create_database):
    database = create_database("--shard-server-options=idle-timeout=1")
    cluster = database.cluster
    lsn = database.append_altered_record()
    cluster.run("shard", "split", "db", "--shard=1")
    database.append_wal()
    wait_until(lambda: cluster.sum_metric("pagestore_shard_closed_replicas") == 3, "shards close")
    database.append_evidence()
    assert cluster.run("scrub", check=False).returncode == 1
    database.wait_for_quarantine(lsn)
