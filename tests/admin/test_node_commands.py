"""`node wait`, `node drain` and `node remove`."""

from tests.support.cluster import wait_until


def test_wait_returns_when_a_new_server_is_ready(cluster):
    wait = cluster.start_command("node", "wait", "shard-4")
    assert "Waiting" in wait.stderr.readline()
    cluster.start_extra_node(cluster.get_node("shard-1"), "shard-4")
    assert "ready" in wait.communicate(timeout=120)[0] and wait.returncode == 0


def test_wait_refuses_a_controller(cluster):
    result = cluster.run("node", "wait", "controller-1", "--timeout=20", check=False)
    assert result.returncode != 0 and b"it is a controller" in result.stderr


def test_drain_reports_the_replicas_that_remain(start_cluster):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    cluster.run("database", "create", "db", "--shards=2")
    assert b"log-1 keeps replica_count=1" in cluster.run("node", "drain", "log-1").stderr
    assert b"keeps" not in cluster.run("node", "drain", "shard-1").stderr


def test_removed_server_is_neither_listed_nor_counted(cluster, api):
    cluster.kill_node("shard-2")
    wait_until(
        lambda: cluster.run("node", "remove", "shard-2", check=False).returncode == 0,
        "shard-2 is removed",
    )
    servers = api.call("GET", "/v1/cluster")["shard_servers"]
    assert sorted(server["name"] for server in servers) == ["shard-1", "shard-3"]

    def count_servers():
        metrics = cluster.read_metrics(cluster.find_active_controller())
        return sum(value for name, value in metrics.items() if "controller_servers{" in name)

    wait_until(lambda: count_servers() == 5, "the gauges count five servers")
