"""An outdated copy replaces the object store before etcd has recorded the next marker."""

import base64
import contextlib
import shutil
import time

import pytest

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import call_etcd, create_loaded_database, encode_key, open_client
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise

ENVELOPE_SIZE = 12
MARKER_POLL_SECONDS = 3


def read_recorded_sequence(cluster):
    response = call_etcd(cluster, "range", [{"key": encode_key("pagestore/store-marker")}])
    if "kvs" not in response:
        return 0
    (entry,) = response["kvs"]
    return base64.b64decode(entry["value"])[ENVELOPE_SIZE]  # The sequence has one byte here.


def has_refused_store(cluster):
    paths = cluster.directory.glob("logs/*.log")
    return any("object_store_refused" in path.read_text() for path in paths)


def test_unrecorded_marker_does_not_validate_a_copy(start_cluster):
    cluster = start_cluster(*SIZE_OPTIONS, "--plaintext")
    store_directory = cluster.directory / "objects"

    def get_last_sequence():
        paths = store_directory.glob("metadata/markers/" + "?" * 16 + "-" + "?" * 16)
        return max((int(path.name[:16], 16) for path in paths), default=0)

    wait_until(get_last_sequence, "the store has a marker")
    cluster.stop()
    copy_directory = shutil.copytree(store_directory, cluster.directory / "copy")
    copied_sequence = get_last_sequence()
    cluster.start()
    create_loaded_database(cluster, "db", "--stripe-size=4")
    while get_last_sequence() < copied_sequence + 2:  # Then etcd has recorded a later marker.
        cluster.run("database", "create", f"other{time.monotonic_ns()}", "--shards=1")
    names = [node.name for node in cluster.list_nodes() if node.role != "etcd"]
    cluster.pause_node(*names)
    # As from an advance that is in progress at the switch, and whose worker is then killed.
    sequence = read_recorded_sequence(cluster) + 1
    (copy_directory / f"metadata/markers/{sequence:016x}-{1:016x}").touch()
    store_directory.rename(cluster.directory / "current")
    copy_directory.rename(store_directory)
    cluster.resume_node(*names)
    cluster.start_command("shard", "split", "db", "--shard=1")  # Flushes the parent.
    wait_until(
        lambda: has_refused_store(cluster) or read_recorded_sequence(cluster) > sequence,
        "a node has checked the copy",
    )
    assert read_recorded_sequence(cluster) <= sequence
    assert has_refused_store(cluster)


@contextlib.contextmanager
def pause_nodes(cluster):
    names = [node.name for node in cluster.list_nodes() if node.role != "etcd"]
    cluster.pause_node(*names)
    yield
    cluster.resume_node(*names)


def copy_store(cluster):
    def copy_file(source_path, target_path):
        with contextlib.suppress(FileNotFoundError):  # A system call can finish after SIGSTOP.
            shutil.copy(source_path, target_path)

    with pause_nodes(cluster):
        return shutil.copytree(
            cluster.directory / "objects", cluster.directory / "copy", copy_function=copy_file
        )


def replace_store(cluster, copy_directory):
    (cluster.directory / "objects").rename(cluster.directory / "current")
    copy_directory.rename(cluster.directory / "objects")


def append_until_upload_or_refusal(cluster, database):
    def list_archive():
        return set(cluster.directory.glob("objects/databases/1/log/*/0*"))

    def append_and_check():
        database.append_pages(256)
        return list_archive() - initial_paths or has_refused_store(cluster)

    initial_paths = list_archive()
    wait_until(append_and_check, "the store gets an archive object or is refused")


@pytest.fixture
def archived_database(start_cluster):
    """Yields a cluster that has a marker, and a database that has an archive object."""
    cluster = start_cluster(*SIZE_OPTIONS, "--plaintext")
    with open_client(cluster) as client:
        database = GeneratedDatabase(cluster, client, retention_seconds=3600)
        append_until_upload_or_refusal(cluster, database)
        wait_until(lambda: read_recorded_sequence(cluster), "etcd has a marker")
        yield cluster, database


def test_copy_without_the_uploads_of_an_etcd_outage_is_refused(archived_database):
    def is_etcd_readable():
        with contextlib.suppress(OSError):
            return read_recorded_sequence(cluster) > 0
        return False

    cluster, database = archived_database
    cluster.kill_node("etcd-1")
    append_until_upload_or_refusal(cluster, database)  # A running advance writes its marker first.
    copy_directory = copy_store(cluster)
    for _ in range(3):  # An upload that has not returned is repeated, so the copy would be valid.
        append_until_upload_or_refusal(cluster, database)
    assert not has_refused_store(cluster)
    with pause_nodes(cluster):
        replace_store(cluster, copy_directory)
    cluster.start_node("etcd-1")
    wait_until(is_etcd_readable, "etcd answers")
    sequence = read_recorded_sequence(cluster)
    append_until_upload_or_refusal(cluster, database)
    wait_until(
        lambda: has_refused_store(cluster) or read_recorded_sequence(cluster) > sequence,
        "a node has checked the copy",
    )
    check_promise(has_refused_store(cluster), "a copy that lacks archive objects is accepted")


def test_server_that_started_just_before_the_etcd_outage_keeps_running(archived_database):
    cluster, database = archived_database
    process = cluster.start_extra_node(cluster.get_node("log-1"), "new")
    log_path = cluster.directory / "logs/new.extra"
    wait_until(lambda: "node_started" in log_path.read_text(), "the server has registered")
    cluster.kill_node("etcd-1")
    append_until_upload_or_refusal(cluster, database)
    copy_directory = copy_store(cluster)
    for _ in range(3):
        append_until_upload_or_refusal(cluster, database)
    with pause_nodes(cluster):
        replace_store(cluster, copy_directory)
    cluster.start_node("etcd-1")
    append_until_upload_or_refusal(cluster, database)
    wait_until(lambda: has_refused_store(cluster), "the uploader refuses the copy")

    time.sleep(3 * MARKER_POLL_SECONDS)
    assert process.poll() is None, log_path.read_text()
    assert all(node.pid for node in cluster.list_nodes())
    database.append_pages()


def test_unrecorded_marker_does_not_validate_a_copy_in_an_etcd_outage(archived_database):
    cluster, database = archived_database
    copy_directory = copy_store(cluster)
    min_sequence = read_recorded_sequence(cluster) + 2
    while read_recorded_sequence(cluster) < min_sequence:
        cluster.run("database", "create", f"other{time.monotonic_ns()}", "--shards=1")
    append_until_upload_or_refusal(cluster, database)  # The log's leader reads a later marker.
    assert not has_refused_store(cluster)
    with pause_nodes(cluster):
        sequence = read_recorded_sequence(cluster) + 1
        cluster.kill_node("etcd-1")
        (copy_directory / f"metadata/markers/{sequence:016x}-{1:016x}").touch()
        replace_store(cluster, copy_directory)
    for _ in range(2):  # The check of the first upload can precede the replacement.
        append_until_upload_or_refusal(cluster, database)
    check_promise(has_refused_store(cluster), "the outdated copy has received archive objects")


def stop_in_etcd_outage_and_replace_store(cluster, database):
    cluster.kill_node("etcd-1")
    append_until_upload_or_refusal(cluster, database)
    copy_directory = copy_store(cluster)
    for _ in range(3):  # The first upload has then returned.
        append_until_upload_or_refusal(cluster, database)
    cluster.kill_node(*(node.name for node in cluster.list_nodes() if node.role != "etcd"))
    replace_store(cluster, copy_directory)


def test_restart_after_an_etcd_outage_refuses_a_copy_without_its_uploads(archived_database):
    cluster, database = archived_database
    stop_in_etcd_outage_and_replace_store(cluster, database)
    with contextlib.suppress(RuntimeError):
        cluster.start()
    paths = list(cluster.directory.glob("logs/*.log"))
    wait_until(
        lambda: any("lacks object=metadata/worker-markers/" in path.read_text() for path in paths),
        "the uploader refuses the copy",
    )

    # The union of both stores has every upload.
    cluster.stop()
    shutil.copytree(
        cluster.directory / "current", cluster.directory / "objects", dirs_exist_ok=True
    )
    cluster.start()
    database.wait_until_readable()
