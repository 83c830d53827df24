"""`metadata recover` with a backup that names damaged objects, or a name that has a new role."""

import contextlib
import time

import pytest
from pagestore import Client, Credentials, parse_lsn

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    flip_last_bit,
    keep_database_backup,
    list_backups,
    make_recovery_arguments,
    open_client,
    read_command_lines,
    run_process,
)
from tests.faults.test_quarantine import (  # noqa: F401
    create_database,
    source,
    wait_for_stored_failure,
)
from tests.faults.test_recovery_sources import wait_for_retention
from tests.security import wire
from tests.support.cluster import wait_until
from tests.support.stored_objects import flip_bit, list_objects, parse_object_id, run_scrub
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key

FLUSH_SHARD_TYPE = 311


def request_flush(cluster, database_id=0):
    with open_client(cluster) as client:
        route = client.open_database("db", database_id).get_route()
    credentials = Credentials.load_directory(cluster.directory / "credentials/node")
    context = wire.create_tls_context(credentials.ca_file)
    connection = wire.Connection(
        route.shards[0].replicas[0].address, context, credentials.token.strip()
    )
    with contextlib.closing(connection):
        connection.call(FLUSH_SHARD_TYPE, wire.encode(route.database_id, 1))


def flush_shard(cluster, lsn):
    def has_published():
        replicas = cluster.run_json("shard", "status", "db")["replicas"]
        return all(parse_lsn(replica.get("published_lsn") or "0/0") >= lsn for replica in replicas)

    cluster.run("shard", "migrate", "db", "--shard=1")
    if not has_published():  # A target that already has a replica requests no flush.
        request_flush(cluster)
    wait_until(has_published, "the shard publishes")


def recover_metadata(cluster, *options):
    cluster.erase_disk("etcd-1")
    return cluster.run_json("metadata", "recover", *options)


def test_recovery_keeps_a_repair_from_a_local_copy(start_cluster, create_client):
    cluster = start_cluster(
        *SMALL_CLUSTER, "--memory-mib=256", "--shard-server-options=copy-local-objects=true"
    )
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    writer = database.open_writer()
    for block in range(2304):  # More than one archive object, so that the first is released.
        wal.append_page_image(make_key(block))
        if block % 128 == 127:
            writer.append(wal.take_chunk())
    wait_until(
        lambda: (
            parse_lsn(cluster.show_database("db")["retention_lsn"]) >= wal.end_lsn
            and database.get_log_status().first_index > 1
        ),
        "retention reaches the commit LSN and the log is released",
    )
    time.sleep(1)  # A round that is still due would store a backup after the repair.
    cluster.run("database", "set-retention", "db", "--retention=86400")
    time.sleep(1)
    for path in list_objects(cluster, "layer"):
        with contextlib.suppress(FileNotFoundError):  # Collected.
            flip_bit(path, 100)
    with keep_database_backup(cluster):
        report = run_scrub(cluster)
    assert report["unrepaired_count"] == 0
    assert "local_copy" in {finding["repaired_from"] for finding in report["findings"]}

    for name in ("shard-1", "shard-2"):
        cluster.erase_disk(name)
    assert not recover_metadata(cluster)["databases"][0]["warning"]
    assert_pages_match(cluster, "db", wal)


def test_recovery_repeats_a_repair_from_the_log(start_cluster, create_client):
    cluster = start_cluster(
        *SMALL_CLUSTER, "--memory-mib=256", "--log-server-options=memory-mib=128"
    )
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()

    def append_new_pages(chunk_count):
        for _ in range(chunk_count):
            for _ in range(128):
                wal.append_page_image(make_key(len(wal.pages)))
            writer.append(wal.take_chunk())

    def get_first_index():
        with open_client(cluster) as client:
            return client.open_database("db").get_log_status().first_index

    # Most of the database is older than its window, so an expiring layer causes no compaction.
    append_new_pages(16)
    wait_for_retention(cluster, wal)
    time.sleep(3)  # A round that is still due would store a backup after the repair.
    cluster.run("database", "set-retention", "db", "--retention=86400")
    append_new_pages(3)
    assert_pages_match(cluster, "db", wal)
    flush_shard(cluster, wal.end_lsn)
    cluster.run("database", "set-retention", "db", "--retention=90000")  # Stores a backup.
    time.sleep(1)
    flip_bit(max(list_objects(cluster, "layer"), key=parse_object_id), 100_000)
    with keep_database_backup(cluster):
        assert [finding["repaired_from"] for finding in run_scrub(cluster)["findings"]] == ["log"]
        first_index = get_first_index()
    assert not recover_metadata(cluster)["databases"][0]["warning"]
    # These commands replace the waits for the recovery's lease and for the retention window.
    (lease,) = cluster.run_json("database", "retention", "db")["leases"]
    cluster.run("database", "release-lease", "db", f"--lsn={lease['lsn']}", "--holder=recovery")
    cluster.run("database", "set-retention", "db", "--retention=0")
    wait_until(lambda: get_first_index() > first_index + 1, "the log is released", 40)
    assert_pages_match(cluster, "db", wal)


def test_recovery_tolerates_missing_objects_that_the_log_can_replace(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    assert_pages_match(cluster, "db", wal)
    flush_shard(cluster, wal.end_lsn)
    cluster.run("database", "set-retention", "db", "--retention=90000")  # Stores a backup.
    paths = list_objects(cluster, "manifest") | list_objects(cluster, "layer")
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)
    flush_shard(cluster, wal.end_lsn)

    cluster.kill_all_nodes()
    for path in paths:
        path.unlink(missing_ok=True)
    recover_metadata(cluster)
    assert_pages_match(cluster, "db", wal)


def test_recovery_adds_a_quarantine_to_a_damaged_manifest(create_database):  # noqa: F811
    database = create_database(server_count=2)
    cluster = database.cluster
    first_lsn = database.append_wal()
    cluster.run("shard", "migrate", "db", "--shard=1")  # Causes a flush.
    wait_until(lambda: list_objects(cluster, "manifest"), "a manifest is stored")
    cluster.run("database", "lease", "db", f"--lsn={first_lsn}", "--duration=86400")  # A backup.
    saved_manifests = list_objects(cluster, "manifest")
    lsn = database.append_altered_record()
    database.append_evidence()
    wait_for_stored_failure(cluster)

    cluster.kill_all_nodes()
    for path in saved_manifests & list_objects(cluster, "manifest"):
        flip_last_bit(path)
    recover_metadata(cluster)
    assert database.read_page_state(lsn) == "quarantined"


@pytest.mark.parametrize("source_name", ["database_backup", "generation_object"])
def test_recovery_takes_a_new_generation_after_one_without_an_identity_object(
    start_cluster, source_name
):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    (first_identity_path,) = cluster.directory.glob("objects/metadata/identity/*")
    cluster.kill_all_nodes()
    assert recover_metadata(cluster)["generation"] == 1
    append_pages(cluster, "db", wal)
    if source_name == "database_backup":
        cluster.run("database", "set-retention", "db", "--retention=90000")  # Stores a backup.
        (cluster.directory / "objects/metadata/generations/1").unlink(missing_ok=True)
    else:
        wait_until((cluster.directory / "objects/metadata/generations/1").exists, "it is stored")

    cluster.kill_all_nodes()
    # A cluster that release 0.1.0 has recovered has only one identity object.
    for path in [first_identity_path, *list_backups(cluster, "cluster")]:
        path.unlink()
    assert recover_metadata(cluster, "--force", "--timeout=30")["generation"] == 2
    assert_pages_match(cluster, "db", wal)


def test_recovery_places_no_shard_on_a_name_that_a_log_server_has_taken(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256", "--plaintext")
    wal = create_loaded_database(cluster, "db")
    name = cluster.show_database("db")["shards"][0]["server"]
    cluster.run("node", "drain", name)
    cluster.erase_disk(name)
    wait_until(
        lambda: cluster.run("node", "remove", name, check=False).returncode == 0,
        f"{name} is removed",
    )
    log_server = cluster.start_extra_node(cluster.get_node("log-1"), name)
    cluster.run("node", "wait", name)

    command_lines = [*read_command_lines(cluster).values(), log_server.args]
    log_server.kill()
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.start_node("etcd-1")
    recovery = cluster.start_command(*make_recovery_arguments(cluster))
    assert "etcd is ready" in recovery.stderr.readline()
    with contextlib.ExitStack() as stack:
        for command_line in command_lines:
            stack.enter_context(run_process(command_line))
        assert recovery.wait(60) == 0
        client = stack.enter_context(Client([cluster.get_node("controller-1").address], None, 30))
        assert count_wrong_pages(client.open_database("db"), wal.pages, wal.end_lsn) == 0
