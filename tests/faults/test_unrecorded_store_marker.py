"""An outdated copy replaces the object store while a worker writes the next marker."""

import base64
import shutil
import time

from tests.faults.recovering import call_etcd, create_loaded_database, encode_key
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS

ENVELOPE_SIZE = 12


def read_recorded_sequence(cluster):
    (entry,) = call_etcd(cluster, "range", [{"key": encode_key("pagestore/store-marker")}])["kvs"]
    return base64.b64decode(entry["value"])[ENVELOPE_SIZE]  # The sequence has one byte here.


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

    def has_refused_store():
        paths = cluster.directory.glob("logs/*.log")
        return any("object_store_refused" in path.read_text() for path in paths)

    wait_until(
        lambda: has_refused_store() or read_recorded_sequence(cluster) > sequence,
        "a node has checked the copy",
    )
    assert read_recorded_sequence(cluster) <= sequence
    assert has_refused_store()
