"""The successor of a compute of release 0.3.0, which saves no server record."""

import contextlib

from pagestore import Credentials

from tests.compute.test_fencing import has_stopped_serving
from tests.compute.test_paused_predecessors import pause_processes
from tests.compute.test_stale_server import WAIT_EVENT
from tests.security import wire
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise, open_bug

SAVE_COMPUTE_FILES = 422


def remove_saved_files(cluster):
    database = cluster.show_database("db")
    credentials = Credentials.load_directory(cluster.directory / "credentials")
    context = wire.create_tls_context(credentials.ca_file)
    address = cluster.get_node(database["log"]["leader"]).address
    version, file_count, has_first_needed_index = 1000, 0, 0
    files = wire.encode(version, file_count, has_first_needed_index)
    with contextlib.closing(wire.Connection(address, context, credentials.token.strip())) as leader:
        for writer_epoch in range(100):  # The leader accepts only the compute's epoch.
            with contextlib.suppress(wire.RemoteError):
                leader.call(SAVE_COMPUTE_FILES, wire.encode(database["id"], writer_epoch) + files)
                return
    raise AssertionError("the leader has accepted no writer_epoch below 100")


@open_bug("bug-compute-answers-after-its-successor")
def test_successor_waits_for_a_paused_server_without_a_record(start_cluster, scratch_directory):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=512")
    cluster.run("database", "create", "db", "--shards=1", "--initdb", "--", "--auth=trust")
    with (
        Compute(cluster, "db", scratch_directory / "old") as old_compute,
        Compute(cluster, "db", scratch_directory / "new") as new_compute,
    ):
        old_compute.start("--store-timeout=30", settings={"autovacuum": "off"})
        remove_saved_files(cluster)
        with old_compute.open_session() as session:
            session.run_sql("select 1")
            with pause_processes(old_compute.process.pid):
                new_compute.start()
                check_promise(has_stopped_serving(session), "the predecessor has answered")
    # On a slow machine, the predecessor's timeout can elapse without a wait.
    check_promise(WAIT_EVENT in new_compute.read_log(), "the successor has not waited")
