"""Input that `metadata recover` refuses, after which a correct run recovers everything."""

from pagestore.crc32c import compute_crc32c

from tests.faults.recovering import (
    SMALL_CLUSTER,
    assert_pages_match,
    create_loaded_database,
    list_backups,
)
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.open_bugs import check_promise, open_bug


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


def test_lost_option_accepts_a_controller_that_no_backup_names(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    cluster.run("metadata", "recover", "--lost=controller-9")
    assert_pages_match(cluster, "db", wal)


@open_bug("bug-recovery-gives-wrong-advice")
def test_lost_option_refuses_a_misspelled_name(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    result = cluster.run("metadata", "recover", "--lost=log-sevrer-1", check=False)
    check_promise(result.returncode != 0, "the recovery has accepted --lost=log-sevrer-1")
    assert b"log-sevrer-1" in result.stderr
