"""A scrub covers all data, or reports that it has skipped some."""

import json
import time

from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until

SIZE_OPTIONS = ("--controllers=1", "--workers=1", "--memory-mib=256")


def load_flushed_database(cluster, name, wal_directory, server_name):
    """Returns the largest layer of shard 1. The split makes that shard flush."""
    database_id = cluster.run_json("database", "create", name, "--shards=1")["id"]
    cluster.run("shard", "migrate", name, "--shard=1", f"--to={server_name}")
    cluster.run("wal", "append", name, f"--wal-directory={wal_directory}")
    cutover_lsn = cluster.run_json("shard", "split", name, "--shard=1")["cutover_lsn"]

    def has_published():
        replicas = cluster.run_json("shard", "status", name)["replicas"]
        return all(replica["published_lsn"] == cutover_lsn for replica in replicas)

    wait_until(has_published, f"the shards of {name} have published")
    paths = cluster.directory.glob(f"objects/databases/{database_id}/shards/1-*.layer")
    return max(paths, key=lambda path: path.stat().st_size)


def flip_bit(path):
    with path.open("r+b") as file:
        file.seek(5000)
        byte = file.read(1)[0]
        file.seek(5000)
        file.write(bytes([byte ^ 1]))


def test_scrub_covers_a_shard_that_migrates(start_cluster, wal_directory):
    cluster = start_cluster(*SIZE_OPTIONS, "--shard-servers=1")
    load_flushed_database(cluster, "first", wal_directory, "shard-1")
    layer_path = load_flushed_database(cluster, "second", wal_directory, "shard-1")
    cluster.start("--shard-servers=2")
    flip_bit(layer_path)
    api = HttpClient.connect(cluster)

    def has_empty_server_finished():
        workers = api.call("GET", "/v1/scrub")["workers"]
        return any(worker["server"] == "shard-2" and worker["pass_count"] for worker in workers)

    # A migration is refused while another one of the database is running.
    def try_migration():
        cluster.run("shard", "migrate", "second", "--shard=1", "--to=shard-2", check=False)
        return cluster.show_database("second")["shards"][0]["replicas"] == ["shard-2"]

    scrub = cluster.start_command("scrub", "--rate-mib=1")
    wait_until(has_empty_server_finished, "shard-2 has finished its pass")
    wait_until(try_migration, "the damaged shard has moved")
    assert json.loads(scrub.communicate()[0])["findings"], "scrub has skipped the damaged layer"


def test_periodic_scrub_survives_scrubs_of_one_database(start_cluster, wal_directory):
    cluster = start_cluster(*SIZE_OPTIONS, "--shard-servers=1")
    load_flushed_database(cluster, "first", wal_directory, "shard-1")
    layer_path = load_flushed_database(cluster, "second", wal_directory, "shard-1")
    cluster.run("database", "create", "empty", "--shards=1")
    cluster.kill_node("shard-1")
    flip_bit(layer_path)
    cluster.start("--shard-server-options=scrub-interval=1,scrub-rate-mib=2")

    def has_finding_after_interruption():
        time.sleep(1)  # The interval between the requests.
        cluster.run("scrub", "empty", "--rate-mib=1000")
        return cluster.sum_metric("pagestore_integrity_findings_total")

    wait_until(has_finding_after_interruption, "a periodic pass has reached the damaged layer")
