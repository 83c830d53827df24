"""Leases after `metadata recover`."""

from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn


def test_release_after_recovery_keeps_short_lease(start_cluster, wal_directory, tmp_path):
    cluster = start_cluster("--controllers=1", "--workers=1", "--memory-mib=1024")

    def append_wal(name, *options):
        cluster.run("wal", "append", name, f"--wal-directory={wal_directory}", *options)
        return cluster.show_database(name)["commit_lsn"]

    def get_retention_lsn(name):
        return cluster.run_json("database", "retention", name)["retention_lsn"]

    def wait_for_retention(name, lsn):
        wait_until(lambda: get_retention_lsn(name) == lsn, f"{name} has retention_lsn={lsn}")

    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    released_lsn, kept_lsn = append_wal("db", "--until-lsn=0/1080000"), "0/1100000"
    wait_for_retention("db", released_lsn)
    cluster.run("database", "lease", "db", f"--lsn={released_lsn}", "--duration=7200")
    cluster.run("database", "lease", "db", f"--lsn={kept_lsn}", "--duration=3600")
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")

    cluster.run("database", "create", "unleased", "--shards=1", "--retention=0")
    cluster.run("database", "release-lease", "db", f"--lsn={released_lsn}")
    for options in (["--until-lsn=0/1180000"], []):
        append_wal("db", *options)
        wait_for_retention("unleased", append_wal("unleased", *options))
    assert parse_lsn(get_retention_lsn("db")) <= parse_lsn(kept_lsn)
    cluster.run("export", "db", f"--lsn={kept_lsn}", f"--output-directory={tmp_path}/export")
