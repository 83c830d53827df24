"""After a lazy unmount, PostgreSQL would write the pg_control of any directory at that path."""

import subprocess

from tests.support.cluster import wait_until


def test_lazy_unmount_replaces_the_server(create_database, start_compute):
    create_database()
    compute = start_compute(checkpoint_timeout="1h")
    compute.run_sql("create table t as select 1")
    subprocess.run(["fusermount3", "-u", "-z", compute.mount_point], check=True)
    wait_until(lambda: "has been unmounted" in compute.read_log(), "the server is replaced", 20)
    compute.wait_for_server(2)
    assert compute.run_sql("table t") == [(1,)]
