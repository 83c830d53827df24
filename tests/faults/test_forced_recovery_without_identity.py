"""`metadata recover --force` checks the backups of a store whose identity it cannot confirm."""

import shutil

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    assert_pages_match,
    call_etcd,
    create_loaded_database,
    encode_key,
    flip_last_bit,
    list_backups,
)


@pytest.mark.parametrize("damage", ["missing_identity_object", "damaged_identity_record"])
def test_damaged_backup_leaves_etcd_unchanged(start_cluster, damage):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    wal = create_loaded_database(cluster, "db")
    cluster.stop()
    metadata_directory = cluster.directory / "objects/metadata"
    backups = {path: path.read_bytes() for path in list_backups(cluster, "databases/1")}
    for path in backups:
        flip_last_bit(path)
    if damage == "missing_identity_object":
        shutil.rmtree(metadata_directory / "identity")
    else:
        cluster.start_node("etcd-1")
        entry = {"key": encode_key("pagestore/object-store"), "value": encode_key("damaged")}
        call_etcd(cluster, "put", [entry])

    result = cluster.run("metadata", "recover", "--force", check=False)
    assert b"etcd is left unchanged" in result.stderr, result

    for path, content in backups.items():
        path.write_bytes(content)
    cluster.run("metadata", "recover", "--force")
    assert_pages_match(cluster, "db", wal)
