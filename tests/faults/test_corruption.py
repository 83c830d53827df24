"""Corrupt files and frames on real processes, and `pagestore scrub`."""

import contextlib
import json
import subprocess
from pathlib import Path

import pytest

from tests.faults.actions import COPY_LAYERS_OPTION
from tests.faults.corrupting_proxy import CorruptingProxy
from tests.support.cluster import REPOSITORY_DIRECTORY, wait_until
from tests.support.stored_objects import parse_object_id

PROXY_HOST = "127.0.0.2"
SHARD_SERVER_ROLE = "shard-server"


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def find_files(cluster, pattern):
    paths = sorted(path for path in cluster.directory.rglob(pattern) if path.is_file())
    assert paths, pattern
    return paths


def find_objects(cluster, pattern):
    return find_files(cluster, f"databases/*/{pattern}")


def run_scrub(cluster, *arguments):
    """Returns the exit status, and the target and repair source of each finding."""
    result = cluster.run("--json", "scrub", "--rate-mib=1000", *arguments, check=False)
    findings = json.loads(result.stdout)["findings"]
    return result.returncode, [(entry["target"], entry["repaired_from"]) for entry in findings]


def erase_shard_disks(cluster):
    for node in cluster.list_nodes(SHARD_SERVER_ROLE):
        cluster.erase_disk(node.name)
    cluster.start()


def has_flushed(cluster, shard_id):
    """Returns True if the shard has a layer, and its newest object is a manifest."""
    paths = sorted(
        (
            path
            for path in cluster.directory.rglob(f"databases/*/shards/{shard_id}-*")
            if path.suffix in (".layer", ".manifest")
        ),
        key=parse_object_id,
    )
    return any(path.suffix == ".layer" for path in paths) and paths[-1].suffix == ".manifest"


def load_database(cluster):
    """Appends enough for an archive object. After the split, all three shards flush."""
    wal_directory = cluster.directory / "wal"
    workload = REPOSITORY_DIRECTORY / "bench/workloads/main.toml"
    arguments = ["--scale=0.004", "--duration=10", f"--write-wal={wal_directory}"]
    subprocess.run([cluster.program, "bench", f"--workload={workload}", *arguments], check=True)
    cluster.run("database", "create", "db", "--shards=1", "--stripe-size=4")
    cluster.run("wal", "append", "db", f"--wal-directory={wal_directory}")
    cluster.run("shard", "split", "db", "--shard=1")
    wait_until(lambda: list(cluster.directory.rglob("databases/*/log/*/0*")), "the log is archived")
    wait_until(
        lambda: all(has_flushed(cluster, shard_id) for shard_id in (1, 2, 3)),
        "the parent and both children have flushed",
    )
    commit_lsn = cluster.show_database("db")["commit_lsn"]

    def has_published():
        replicas = cluster.run_json("shard", "status", "db")["replicas"]
        return all(replica.get("published_lsn") == commit_lsn for replica in replicas)

    wait_until(has_published, "etcd has their pointers")


def verify_database(cluster):
    cluster.run("verify", "db", f"--lsn={cluster.show_database('db')['commit_lsn']}")


def test_scrub_repairs_each_kind_of_file(start_small_cluster):
    cluster = start_small_cluster(COPY_LAYERS_OPTION, shard_server_count=1)
    load_database(cluster)
    assert run_scrub(cluster) == (0, [])

    flip_bit(find_files(cluster, "cache/*.layer")[-1], 5000)
    assert run_scrub(cluster, "db") == (0, [("cached_layer", "object_store")])

    archive_object = find_objects(cluster, "log/*/0*")[0]
    archived_bytes = archive_object.read_bytes()
    archive_object.write_bytes(archived_bytes[:100_000])
    for path in find_objects(cluster, "shards/*.manifest"):
        flip_bit(path, 20)
    for path in find_objects(cluster, "shards/*.layer"):
        path.unlink()
    log_directory = Path(cluster.list_nodes("log-server")[0].data_directory)
    flip_bit(min(log_directory.rglob("segment-*")), 10)
    status, findings = run_scrub(cluster)
    assert status == 0, findings
    assert set(findings) >= {
        ("archive", "journal"),
        ("journal", "replica"),
        ("manifest", "memory"),
        ("stored_layer", "local_copy"),
    }
    assert archive_object.read_bytes() == archived_bytes
    assert b" repaired\n" in cluster.run("scrub", "--report-only").stdout

    cluster.kill_all_nodes()
    erase_shard_disks(cluster)
    verify_database(cluster)
    assert run_scrub(cluster) == (0, [])


def test_only_copy_of_a_layer_is_repaired_from_the_log(start_small_cluster):
    cluster = start_small_cluster(shard_server_count=1)
    load_database(cluster)
    verify_database(cluster)
    wait_until(lambda: not any(cluster.directory.rglob("cache/*")), "no layer has a local name")
    for path in find_objects(cluster, "shards/*.layer"):
        flip_bit(path, 100)
    status, findings = run_scrub(cluster)
    assert status == 0, findings
    assert ("stored_layer", "log") in findings
    cluster.kill_all_nodes()
    erase_shard_disks(cluster)
    verify_database(cluster)
    assert run_scrub(cluster) == (0, [])


def test_reads_rebuild_layers_and_manifests_from_the_log(start_small_cluster):
    cluster = start_small_cluster(shard_server_count=1)
    load_database(cluster)
    for pattern, target in (("*.layer", "stored_layer"), ("*.manifest", "manifest")):
        cluster.kill_node(*(node.name for node in cluster.list_nodes(SHARD_SERVER_ROLE)))
        for path in find_objects(cluster, f"shards/{pattern}"):
            path.write_bytes(bytes(path.stat().st_size))
        erase_shard_disks(cluster)
        wait_until(lambda: run_scrub(cluster)[0] == 0, "the scrub succeeds")
        assert (target, "log") in run_scrub(cluster, "--report-only")[1]
        verify_database(cluster)


def test_scrub_reports_archive_object_without_copy(start_small_cluster):
    cluster = start_small_cluster(shard_server_count=1)
    load_database(cluster)
    # Each repair of a journal trims it to what the archive lacks.
    for path in find_files(cluster, "journal/segment-*"):
        if path.stat().st_size > 0 and any(path.read_bytes()[:4]):
            flip_bit(path, 10)
    assert run_scrub(cluster)[0] == 0
    flip_bit(find_objects(cluster, "log/*/0*")[0], 1_000_000)
    result = cluster.run("scrub", "db", "--rate-mib=1000", check=False)
    assert result.returncode == 1
    assert b"no journal or object has the entry at index=" in result.stdout


# TLS detects the flips before the CRCs of frames can.
@pytest.mark.parametrize("transport", ["--tls", "--plaintext"])
def test_corrupt_frames_and_cached_pages_give_no_wrong_answer(
    start_small_cluster, start_checker, transport
):
    cluster = start_small_cluster(transport, hook_names=["fault.storage.corrupt_cached_pages"])
    if transport == "--tls":
        output_option = f"--output-directory={cluster.directory}/credentials/node"
        cluster.run(
            "credentials", "issue", "local", f"--host=127.0.0.1,{PROXY_HOST}", output_option
        )
    nodes = cluster.list_nodes(SHARD_SERVER_ROLE)
    with contextlib.ExitStack() as stack:
        ports = [int(node.address.rpartition(":")[2]) for node in nodes]
        proxies = [
            stack.enter_context(contextlib.closing(CorruptingProxy(PROXY_HOST, port)))
            for port in ports
        ]
        cluster.kill_node(*(node.name for node in nodes))
        cluster.run("cluster", "up", f"--shard-server-options=advertise-host={PROXY_HOST}")
        checker = start_checker(cluster)
        for proxy in proxies:
            proxy.corruption_probability = 0.05
        wait_until(lambda: sum(proxy.flip_count for proxy in proxies) >= 200, "200 bits flip")
        for proxy in proxies:
            proxy.corruption_probability = 0
        checker.assert_promises_kept()
        status, findings = run_scrub(cluster)
    assert status == 0
    assert set(findings) == {("cached_page", "layers")}
