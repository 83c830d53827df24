"""Appends or splits stop although the cluster has the resources to continue."""

from pagestore import PagestoreError
from pagestore.keys import compute_stripe_hash

from tests.faults.test_log_elections import list_followers
from tests.support.log_servers import SIZE_OPTIONS, block_archive_uploads, wait_for_log_servers
from tests.support.open_bugs import check_promise, open_bug, wait_for_promise
from tests.support.wal_generator import WalGenerator, make_key


@open_bug("bug-restarted-leader-needs-third-replica")
def test_two_intact_replicas_elect_after_a_restart(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster, 15).open_database("db").open_writer(), WalGenerator()
    wait_for_log_servers(cluster)
    cluster.kill_node(list_followers(cluster)[0])
    writer.append(wal.make_chunk())
    cluster.restart_node(cluster.show_database("db")["log"]["leader"])
    try:
        writer.append(wal.make_chunk())
    except PagestoreError as error:
        check_promise(False, str(error))


@open_bug("bug-automatic-splits-stop-at-map-limit")
def test_hot_shard_splits_in_a_map_with_sealed_shards(start_cluster, create_client):
    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=2",
        "--workers=1",
        "--controller-options=worker-reads=10,hot-shard-delay=1",
    )
    cluster.run("database", "create", "db", "--shards=1022", "--stripe-size=1")
    # The map then has 1,021 active shards and two sealed ones.
    merged = cluster.run_json("shard", "merge", "db", "--shard=1", "--with=2")["shard"]
    last_hash = int(merged["hash_range"].split("-")[1], 16)
    keys = [key for key in map(make_key, range(32768)) if compute_stripe_hash(key, 1) <= last_hash]
    database, wal = create_client(cluster, 60).open_database("db"), WalGenerator()
    for key in keys:
        wal.append_page_image(key)
    lsn = database.open_writer().append(wal.take_chunk())

    def has_split():
        database.get_pages(keys, lsn)
        return any(shard["id"] > merged["id"] for shard in cluster.show_database("db")["shards"])

    wait_for_promise(has_split, "the hot shard splits", 15)


ENTRY_WORKLOAD = """
duration_seconds = 600
floor_seconds = 0
busy_poll = false

[[databases]]
name = "db"
size_mib = 1
shards = 1
log_mb_per_s = 4
append_interval_ms = 0.1
"""


def test_small_appends_continue_while_the_journal_has_space(start_cluster):
    cluster = start_cluster(*SIZE_OPTIONS, "--log-server-options=memory-mib=128")
    block_archive_uploads(cluster)
    path = cluster.directory / "workload.toml"
    path.write_text(ENTRY_WORKLOAD)
    cluster.start_command("bench", f"--workload={path}")

    names = [node.name for node in cluster.list_nodes("log-server")]

    def sum_metric(metric_name):
        return sum(cluster.read_metrics(name).get(f"pagestore_{metric_name}", 0) for name in names)

    # Unpacked slots would end at 84,000 entries. This count also has repeated appends.
    wait_for_promise(lambda: sum_metric("log_append_seconds_count") > 80_000, "80,000 appends", 180)
    expected_bytes = 1.2 * sum_metric("log_appended_bytes_total")
    wait_for_promise(
        lambda: sum_metric("log_appended_bytes_total") > expected_bytes, "appends continue", 10
    )
