"""The upgrade of docs/installation.md, between this program and a fictitious next version."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from pagestore import Fork, PageKey, Relation
from pagestore.native import PROTOCOL_VERSION

from tests.faults.actions import inject_fault, wait_until_servers_are_up
from tests.faults.checker import Checker
from tests.faults.recovering import (
    append_pages,
    assert_pages_match,
    create_archived_database,
    create_loaded_database,
    list_backups,
    open_client,
    recover_from_archive,
)
from tests.faults.test_recovery_sources import lose_etcd
from tests.faults.test_runbook import remove_server, stop_gracefully
from tests.support.cluster import BUILD_DIRECTORY, Cluster, wait_until
from tests.support.wal_generator import WalGenerator, count_wrong_pages

OLD_VERSION, NEW_VERSION = PROTOCOL_VERSION, PROTOCOL_VERSION + 1
OLD_PROGRAM = BUILD_DIRECTORY / "pagestore"
NEW_PROGRAM = Path(os.environ.get("PAGESTORE_NEXT_PROGRAM", BUILD_DIRECTORY / "pagestore_next"))
NEW_FIELD_VALUE = b"next-version-field"
REFUSAL = f"this program has version={OLD_VERSION}, but the cluster has activated"


@pytest.fixture
def start_with_program(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:

        def start(program):
            cluster.program = program
            cluster.start("--controllers=2", "--shard-servers=2", "--workers=1", "--memory-mib=256")
            return cluster

        yield start


def list_node_names(cluster):
    roles = ("log-server", "shard-server", "controller")
    return [node.name for role in roles for node in cluster.list_nodes(role)]


def get_versions(cluster):
    """Returns the active version, and the set of the nodes' versions."""
    listing = cluster.run_json("node", "list")
    nodes = listing["nodes"] + listing["controllers"]
    return listing["active_version"], {node["version"] for node in nodes}


def read_files(directory):
    files = {}
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            files[path] = path.read_bytes()
    return files


def has_stored_new_field(cluster):
    objects = read_files(cluster.directory / "objects")
    return any(NEW_FIELD_VALUE in content for content in objects.values())


def append_until_archived(cluster, wal):
    database_id = cluster.show_database("archived")["id"]
    pattern = f"objects/databases/{database_id}/log/*/0*"
    old_objects = set(cluster.directory.glob(pattern))

    def has_new_object():
        append_pages(cluster, "archived", wal, chunk_count=8)
        return set(cluster.directory.glob(pattern)) - old_objects

    wait_until(has_new_object, "the log has another archive object")


def replace_programs(checker, program, names):
    cluster = checker.cluster
    for name in names:
        stop_gracefully(cluster, name)
        cluster.program = program
        cluster.start_node(name)
        if not name.startswith("controller"):
            cluster.run("node", "wait", name)
        checker.wait_for_progress()


def assert_scrub_finds_nothing(cluster):
    result = cluster.run("scrub", check=False)
    output = (result.stdout + result.stderr).decode()
    assert result.returncode == 0 and "\n0 findings" in output, output


def restart_cluster(cluster, program):
    cluster.stop()
    cluster.program = program
    cluster.start()


def read_activation_error(cluster, version=NEW_VERSION):
    result = cluster.run("version", "activate", version, check=False)
    assert result.returncode == 1
    return result.stderr.decode()


def assert_old_program_is_refused(cluster, name):
    cluster.kill_node(name)
    node = cluster.get_node(name)
    files = read_files(node.data_directory)
    refusal_count = Path(node.log_file).read_text().count(REFUSAL)
    cluster.program = OLD_PROGRAM
    assert cluster.run("cluster", "start-node", name, check=False).returncode == 1
    assert Path(node.log_file).read_text().count(REFUSAL) > refusal_count
    assert read_files(node.data_directory) == files
    cluster.program = NEW_PROGRAM
    cluster.start_node(name)


def test_upgrade_rollback_and_activation_fail_no_call(
    start_with_program, wal_directory, record_property
):
    cluster = start_with_program(OLD_PROGRAM)
    names = list_node_names(cluster)
    wal = create_loaded_database(cluster, "archived")

    def use_both_clients(name_prefix):
        for cluster.program in (OLD_PROGRAM, NEW_PROGRAM):
            name = f"{name_prefix}-{cluster.program.name}"
            cluster.run("database", "create", name, "--shards=2")
            cluster.run("wal", "append", name, f"--wal-directory={wal_directory}")
            cluster.verify_database(name)

    with contextlib.closing(Checker(cluster, "db", split_interval_ms=8000)) as checker:
        checker.wait_for_progress()
        use_both_clients("before")
        replace_programs(checker, NEW_PROGRAM, names)
        assert get_versions(cluster) == (OLD_VERSION, {NEW_VERSION})
        append_until_archived(cluster, wal)

        replace_programs(checker, OLD_PROGRAM, names)
        assert get_versions(cluster) == (OLD_VERSION, {OLD_VERSION})
        cluster.verify_database("archived")
        assert_scrub_finds_nothing(cluster)

        # Any order works.
        replace_programs(checker, NEW_PROGRAM, names[::-2])
        assert get_versions(cluster) == (OLD_VERSION, {OLD_VERSION, NEW_VERSION})
        use_both_clients("mixed")
        replace_programs(checker, NEW_PROGRAM, names[1::2])
        assert not has_stored_new_field(cluster)

        cluster.run("version", "activate", NEW_VERSION)
        assert get_versions(cluster) == (NEW_VERSION, {NEW_VERSION})
        append_until_archived(cluster, wal)
        assert has_stored_new_field(cluster)
        use_both_clients("after")
        checker.wait_for_progress()
        summary = checker.assert_promises_kept()
    longest_calls = {name: max(series) for name, series in summary["max_call_ms_by_second"].items()}
    record_property("summary", f"{summary['call_count']} calls; longest in ms: {longest_calls}")
    assert summary["failed_call_count"] == 0
    assert_scrub_finds_nothing(cluster)
    assert_pages_match(cluster, "archived", wal)
    for node in cluster.list_nodes():
        assert "malformed encoding" not in Path(node.log_file).read_text(), node.name


def test_stopped_older_nodes_prevent_activation_until_upgraded_or_removed(start_with_program):
    cluster = start_with_program(OLD_PROGRAM)
    cluster.program = NEW_PROGRAM
    cluster.kill_node("shard-2", "controller-2")
    for name in ("log-1", "log-2", "log-3", "shard-1", "controller-1"):
        assert f"{name} has version={OLD_VERSION}" in read_activation_error(cluster)
        cluster.restart_node(name)
    assert f"shard-2 has version={OLD_VERSION}" in read_activation_error(cluster)
    remove_server(cluster, "shard-2")
    assert f"because controller-2 has version={OLD_VERSION};" in read_activation_error(cluster)
    cluster.start_node("controller-2")
    assert "cannot activate" in read_activation_error(cluster, NEW_VERSION + 1)
    for _ in range(2):
        cluster.run("version", "activate", NEW_VERSION)
    assert "cannot be rolled back" in read_activation_error(cluster, OLD_VERSION)
    wal = create_loaded_database(cluster, "db")
    for name in ("log-1", "shard-1", "shard-2", "controller-2"):
        assert_old_program_is_refused(cluster, name)
    assert_pages_match(cluster, "db", wal)


@pytest.mark.parametrize("step", ["excluded", "stored"])
def test_next_controller_finishes_an_interrupted_activation(start_with_program, step):
    cluster = start_with_program(OLD_PROGRAM)
    restart_cluster(cluster, NEW_PROGRAM)
    with cluster.hold_at_hook(f"hold.activation.{step}"):
        command = cluster.start_command("version", "activate", NEW_VERSION)
        cluster.wait_for_hook(f"hold.activation.{step}")
        command.kill()
        assert_old_program_is_refused(cluster, cluster.find_active_controller())
        assert get_versions(cluster) == (OLD_VERSION, {NEW_VERSION})
    cluster.run("version", "activate", NEW_VERSION)
    assert get_versions(cluster) == (NEW_VERSION, {NEW_VERSION})


def test_active_version_survives_an_outage_and_the_loss_of_etcd(start_with_program):
    cluster = start_with_program(OLD_PROGRAM)
    wal = create_loaded_database(cluster, "archived")
    lose_etcd(cluster)
    cluster.program = NEW_PROGRAM
    cluster.run("metadata", "recover")
    assert get_versions(cluster) == (OLD_VERSION, {NEW_VERSION})
    restart_cluster(cluster, OLD_PROGRAM)
    assert_pages_match(cluster, "archived", wal)

    restart_cluster(cluster, NEW_PROGRAM)
    cluster.run("version", "activate", NEW_VERSION)
    cluster.restart_node("etcd-1")
    assert get_versions(cluster) == (NEW_VERSION, {NEW_VERSION})
    lose_etcd(cluster)
    shutil.rmtree(cluster.directory / "objects/metadata/cluster")
    cluster.program = OLD_PROGRAM
    assert REFUSAL.encode() in cluster.run("metadata", "recover", check=False).stderr
    cluster.program = NEW_PROGRAM
    cluster.run("metadata", "recover")
    assert get_versions(cluster) == (NEW_VERSION, {NEW_VERSION})
    assert_old_program_is_refused(cluster, "log-1")
    assert_pages_match(cluster, "archived", wal)


def test_activation_returns_after_a_backup_of_the_cluster(start_with_program):
    cluster = start_with_program(OLD_PROGRAM)
    restart_cluster(cluster, NEW_PROGRAM)
    cluster.run("node", "drain", "shard-1")  # Delays the next backup in the background by 1 s.
    former_path = list_backups(cluster, "cluster")[-1]
    cluster.run("version", "activate", NEW_VERSION)
    assert list_backups(cluster, "cluster")[-1] > former_path


def test_new_cluster_has_the_version_of_its_program_after_a_recovery(start_with_program):
    cluster = start_with_program(NEW_PROGRAM)
    create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    cluster.run("metadata", "recover")
    assert get_versions(cluster) == (NEW_VERSION, {NEW_VERSION})


@pytest.mark.parametrize("service", ["etcd", "object_store"])
def test_activation_during_an_outage_takes_effect_only_afterwards(start_with_program, service):
    cluster = start_with_program(OLD_PROGRAM)
    wal = create_loaded_database(cluster, "archived")
    restart_cluster(cluster, NEW_PROGRAM)
    assert get_versions(cluster) == (OLD_VERSION, {NEW_VERSION})
    log_paths = [Path(cluster.get_node(name).log_file) for name in list_node_names(cluster)]
    store_directory = cluster.directory / "objects"
    with contextlib.ExitStack() as outage:
        with cluster.hold_at_hook("hold.activation.excluded"):
            command = cluster.start_command("version", "activate", NEW_VERSION)
            cluster.wait_for_hook("hold.activation.excluded")
            if service == "etcd":
                outage.enter_context(inject_fault(cluster, "pause", "etcd-1"))
            else:
                absent_directory = store_directory.rename(cluster.directory / "absent")
                outage.callback(absent_directory.rename, store_directory)
        with contextlib.suppress(subprocess.TimeoutExpired):
            assert command.wait(3) == 1
        assert not any("version_activated" in path.read_text() for path in log_paths)
    cluster.run("version", "activate", NEW_VERSION)
    append_until_archived(cluster, wal)
    assert has_stored_new_field(cluster)
    assert_pages_match(cluster, "archived", wal)


def test_recovery_from_archive_stores_at_the_active_version(start_with_program):
    cluster = start_with_program(OLD_PROGRAM)
    pages, lsn = create_archived_database(cluster, "db")
    cluster.program = NEW_PROGRAM
    recover_from_archive(cluster)
    assert not has_stored_new_field(cluster)
    restart_cluster(cluster, OLD_PROGRAM)
    cluster.verify_database("db")

    restart_cluster(cluster, NEW_PROGRAM)
    cluster.run("version", "activate", NEW_VERSION)
    recover_from_archive(cluster)
    assert has_stored_new_field(cluster)
    with open_client(cluster) as client:
        assert count_wrong_pages(client.open_database("db"), pages, lsn) == 0


@pytest.mark.parametrize("new_names", [["shard-1"], ["shard-1", "log-1", "log-2", "log-3"]])
def test_relayed_requests_and_frame_parts_cross_versions(network, start_with_program, new_names):
    cluster = start_with_program(OLD_PROGRAM)
    network.tag_nodes(cluster, "shard-2")
    cluster.program = NEW_PROGRAM
    network.tag_nodes(cluster, *new_names)
    wait_until_servers_are_up(cluster)
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=1")
    assert len({shard["server"] for shard in cluster.show_database("db")["shards"]}) == 2
    network.block_connections(cluster, "shard-1", "shard-2")
    network.block_connections(cluster, "shard-2", "shard-1")
    wal, heap_relation = WalGenerator(), Relation(1663, 5, 70000)
    for block in range(16):
        wal.append_heap_insert(heap_relation, block, 1, bytes(7000))
    with open_client(cluster) as client:
        database = client.open_database("db")
        lsn = database.open_writer().append(wal.make_chunk(page_count=2048, block_count=2048))
        assert database.get_page(PageKey(heap_relation, Fork.FSM, 2), lsn).is_present
    cluster.verify_database("db")
