"""Input that `metadata recover` refuses, after which a correct run recovers everything."""

import re
import shutil

import pytest
from pagestore.native import PROTOCOL_VERSION

from tests.faults.recovering import (
    SMALL_CLUSTER,
    assert_pages_match,
    create_loaded_database,
    flip_last_bit,
    list_backups,
    make_recovery_arguments,
    read_etcd_entries,
)
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.wire.crc32c import compute_crc32c


def add_envelope(magic, version, content):
    version_bytes = version.to_bytes(4, "little")
    crc = compute_crc32c(content) ^ (0 if version == 1 else version)
    return magic + version_bytes + crc.to_bytes(4, "little") + content


def test_record_of_a_later_release_causes_no_advice_to_abandon(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    path = list_backups(cluster, "databases/1")[-1]
    content = path.read_bytes()
    record = add_envelope(b"PSDB", 1000, b"")
    path.write_bytes(add_envelope(b"PSBD", 1, bytes([len(record)]) + record + b"\0"))
    message = cluster.run("metadata", "recover", check=False).stderr
    assert b"magic=PSDB version=1000" in message
    assert b"--abandon" not in message
    path.write_bytes(content)
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)


def test_lost_option_refuses_a_misspelled_name(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    result = cluster.run("metadata", "recover", "--lost=log-sevrer-1", check=False)
    assert result.returncode != 0 and b"--lost names log-sevrer-1" in result.stderr
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_etcd_with_keys_is_never_changed(start_cluster, is_rolled_back):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    etcd_directory = cluster.get_node("etcd-1").data_directory
    cluster.stop()
    snapshot_directory = shutil.copytree(etcd_directory, cluster.directory / "snapshot")
    cluster.start()
    wal = create_loaded_database(cluster, "db")
    cluster.stop()
    if is_rolled_back:
        shutil.rmtree(etcd_directory)
        snapshot_directory.rename(etcd_directory)
    cluster.start_node("etcd-1")
    entries = read_etcd_entries(cluster)
    for options in (["--force"], []):
        arguments = [*make_recovery_arguments(cluster), "--timeout=0", *options]
        result = cluster.run(*arguments, check=False)
        assert read_etcd_entries(cluster) == entries
        assert b"a recovery needs an empty one" in result.stderr

    cluster.run("metadata", "recover", *["--force"] * (not is_rolled_back))
    assert_pages_match(cluster, "db", wal)
    (retired_directory,) = cluster.directory.glob("data/etcd-1.retired-*")
    lose_etcd(cluster)
    retired_directory.rename(etcd_directory)
    cluster.start_node("etcd-1")
    assert read_etcd_entries(cluster) == entries


def test_cluster_backup_has_a_version_that_the_erasing_releases_refuse(start_cluster):
    """Releases up to 0.2.1 decode it before their first write, and support only version 1."""
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    path = list_backups(cluster, "cluster")[-1]
    content = path.read_bytes()
    assert content == add_envelope(b"PSCB", 8, content[12:])
    # Version 1 lacks the final list of controllers, and the byte after the address of each server.
    content = content[: content.rindex(b"\x01\x0ccontroller-1")]
    pattern = rb"(127\.0\.0\.1:\d+)" + re.escape(bytes([PROTOCOL_VERSION]))
    first_content, server_count = re.subn(pattern, rb"\1", content[12:])
    assert server_count == 5
    path.write_bytes(add_envelope(b"PSCB", 1, first_content))
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)


def test_database_without_a_backup_needs_a_valid_adoption(start_cluster):
    def read_refusal(*options):
        result = cluster.run("metadata", "recover", *options, check=False)
        assert result.returncode != 0
        return result.stderr.decode()

    cluster = start_cluster(*SMALL_CLUSTER)
    streams = [create_loaded_database(cluster, name) for name in ("first", "second", "intact")]
    cluster.run("database", "set-retention", "first", "--retention=7200")
    lose_etcd(cluster)
    flip_last_bit(list_backups(cluster, "databases/1")[-1])
    shutil.rmtree(cluster.directory / "objects/metadata/databases/2")
    shutil.rmtree(cluster.directory / "objects/databases/2/record", ignore_errors=True)

    assert '--adopt 1="first" --adopt 2="NAME"' in read_refusal()
    assert "is not ID=NAME" in read_refusal("--adopt=1")
    assert "twice" in read_refusal("--adopt=1=a", "--adopt=1=b")
    assert "byte_count=0" in read_refusal("--adopt=1=")
    assert "database_id=3" in read_refusal("--adopt=3=other")
    assert "another database has" in read_refusal("--adopt=1=intact", "--adopt=2=second")

    cluster.run("metadata", "recover", "--adopt=1=first", "--adopt=2=a,b=c")
    for name, wal in zip(("first", "a,b=c", "intact"), streams, strict=True):
        assert_pages_match(cluster, name, wal)
    assert cluster.run_json("database", "retention", "first")["retention_seconds"] == 7200
    retention = cluster.run_json("database", "retention", "a,b=c")
    assert retention["retention_seconds"] == 100 * 365 * 86400


def test_empty_database_without_a_backup_is_not_dropped(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    lose_etcd(cluster)
    shutil.rmtree(cluster.directory / "objects/metadata/databases/1")
    assert b"--adopt 1=" in cluster.run("metadata", "recover", check=False).stderr
    cluster.run("metadata", "recover", "--adopt=1=db")
    assert cluster.show_database("db")["commit_lsn"] == "0/0"
