"""`database lease` succeeds only for an LSN that it can keep readable."""

from tests.support.open_bugs import check_promise


def test_lease_below_the_consistency_point_is_refused(cluster):
    cluster.run("database", "create", "db", "--shards=1", "--initdb")
    key_options = ["--relation=1663/5/1259", "--block=0"]
    read = cluster.run("page", "get", "db", *key_options, "--lsn=0/1000028", check=False)
    assert b"LSN too old" in read.stderr
    lease = cluster.run("database", "lease", "db", "--lsn=0/1000028", "--duration=60", check=False)
    check_promise(lease.returncode == 1, f"the lease has printed {lease.stdout!r}")
