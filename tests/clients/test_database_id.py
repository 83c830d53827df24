"""The C++ library opens a database by its name and ID, also without etcd."""

import zlib

import pytest
from pagestore import ErrorCode, PagestoreError

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.support.sdk_driver import SdkDriver


def read_open_error(cluster, name, database_id, retry_seconds=30):
    with (
        pytest.raises(PagestoreError) as failure,
        SdkDriver(cluster, name, retry_seconds, database_id),
    ):
        pass
    return failure.value


def test_cpp_client_needs_the_matching_id(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    cluster.run("database", "delete", "db", "--force")
    wal = create_loaded_database(cluster, "db")
    create_loaded_database(cluster, "other")
    for database_id in (1, 3, 4):
        assert read_open_error(cluster, "db", database_id).code == ErrorCode.NOT_FOUND

    cluster.kill_node("etcd-1")
    for database_id in (0, 1, 3):
        read_open_error(cluster, "db", database_id, retry_seconds=3)
    key, page = next(iter(wal.pages.items()))
    with SdkDriver(cluster, "db", database_id=2) as driver:
        assert driver.run_command(f"get_pages {wal.end_lsn} {key.block}") == [zlib.adler32(page)]
