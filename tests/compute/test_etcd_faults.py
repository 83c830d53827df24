"""A running compute needs no etcd."""

import os
import signal

import pytest

pytestmark = pytest.mark.expects_events("etcd_refused", "lease_failed")


def test_server_restarts_during_an_outage_and_continues_after_a_recovery(
    cluster, create_database, start_compute
):
    create_database()
    compute = start_compute(cache_mib=1, shared_buffers="1MB")
    compute.run_sql("create table t as select generate_series(1, 50000) id")
    cluster.erase_disk("etcd-1")
    compute.run_sql("insert into t select generate_series(50001, 100000)")
    os.kill(compute.get_postmaster_pid(), signal.SIGKILL)
    compute.wait_for_server(2)
    compute.run_sql("insert into t select generate_series(100001, 150000)")
    compute.drop_kernel_cache()
    assert compute.run_sql("select count(distinct id) from t") == [(150000,)]

    compute.kill()
    compute = start_compute("--database-id=1", "--store-timeout=30")
    compute.run_sql("insert into t values (0)")
    cluster.run("metadata", "recover")
    compute.run_sql("insert into t values (-1)")
    assert compute.run_sql("select count(distinct id) from t") == [(150002,)]
    compute.stop()
    cluster.verify_database("db")
