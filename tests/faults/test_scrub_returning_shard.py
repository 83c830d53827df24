"""A shard that has the same primary before and after a scrub can still be absent in between."""

import json
import signal

from tests.faults.test_scrub_coverage import SIZE_OPTIONS, flip_bit, load_flushed_database
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until


def test_scrub_covers_a_shard_that_leaves_and_returns(start_cluster, wal_directory):
    cluster = start_cluster(*SIZE_OPTIONS, "--shard-servers=1")
    load_flushed_database(cluster, "first", wal_directory, "shard-1")
    layer_path = load_flushed_database(cluster, "second", wal_directory, "shard-1")
    cluster.start("--shard-servers=2")
    flip_bit(layer_path)
    api = HttpClient.connect(cluster)

    def has_finished_pass(server_name):
        workers = api.call("GET", "/v1/scrub")["workers"]
        return any(worker["server"] == server_name and worker["pass_count"] for worker in workers)

    def try_migration(server_name):
        cluster.run("shard", "migrate", "second", "--shard=1", f"--to={server_name}", check=False)
        return cluster.show_database("second")["shards"][0]["replicas"] == [server_name]

    scrub = cluster.start_command("scrub", "--rate-mib=1")
    wait_until(lambda: has_finished_pass("shard-2"), "shard-2 has finished its pass")
    scrub.send_signal(signal.SIGSTOP)  # Stands for a third worker with a longer pass.
    try:
        wait_until(lambda: try_migration("shard-2"), "the damaged shard has left")
        wait_until(lambda: has_finished_pass("shard-1"), "shard-1 has finished its pass", 120)
        wait_until(lambda: try_migration("shard-1"), "the damaged shard has returned")
    finally:
        scrub.send_signal(signal.SIGCONT)
    assert json.loads(scrub.communicate()[0])["findings"], "scrub has skipped the damaged layer"
