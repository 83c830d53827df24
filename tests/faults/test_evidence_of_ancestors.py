"""Evidence in an ancestor's log reaches a branch."""

from pagestore import PagestoreError

from tests.security.test_branch_evidence import append_hint_image
from tests.support.cluster import wait_until
from tests.support.open_bugs import open_bug, wait_for_promise
from tests.support.wal_generator import WalGenerator, make_key


@open_bug("bug-branch-ignores-idle-parent")
def test_branch_refuses_a_version_that_its_idle_parent_contradicts(start_cluster, create_client):
    cluster = start_cluster(
        "--shard-servers=1", "--memory-mib=256", "--shard-server-options=idle-timeout=1"
    )
    cluster.run("database", "create", "parent", "--shards=1")
    client, key, wal = create_client(cluster, retry_seconds=5), make_key(0), WalGenerator()
    wal.append_page_image(key)
    wal.append_page_delta(key)
    writer = client.open_database("parent").open_writer()
    lsn, page = writer.append(wal.take_chunk()), wal.pages[key]
    cluster.run("database", "branch", "child", "--from=parent")
    wait_until(
        lambda: cluster.sum_metric("pagestore_shard_closed_replicas") == 2, "all shards are closed"
    )
    append_hint_image(wal, key, page[:4000] + b"mismatch" + page[4008:])
    writer.append(wal.take_chunk())
    child = client.open_database("child")

    def is_refused():
        try:
            child.get_page(key, lsn)
        except PagestoreError as error:
            return "evidence=hint_image" in str(error)
        return False

    wait_for_promise(is_refused, "the branch refuses the version", timeout_seconds=15)
