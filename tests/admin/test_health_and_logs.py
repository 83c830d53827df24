"""Health endpoints under faults, and the structure of log lines."""

import json
from pathlib import Path

from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until


def wait_for_failing_checks(client, expected_names):
    def has_expected_failures():
        reply = client.send("GET", "/health/ready")
        names = {name for name, text in reply.parse_json()["checks"].items() if text != "ok"}
        assert reply.status == (503 if names else 200)
        return names == expected_names

    wait_until(has_expected_failures, f"{client.address} fails exactly {expected_names}")
    assert client.send("GET", "/health/live").status == 200


def test_readiness_follows_etcd_and_leadership(cluster):
    names = ["controller-1", "controller-2", "log-1", "shard-1"]
    clients = {name: HttpClient.connect(cluster, name) for name in names}
    for client in clients.values():
        wait_for_failing_checks(client, set())
    cluster.pause_node("etcd-1")
    for name, client in clients.items():
        wait_for_failing_checks(
            client, {"etcd", "leadership"} if "controller" in name else {"etcd"}
        )
    metrics = cluster.read_metrics("shard-1")
    assert (metrics["pagestore_ready"], metrics["pagestore_etcd_reachable"]) == (0, 0)
    assert clients["shard-1"].send("GET", "/health").status == 200
    cluster.resume_node("etcd-1")
    for client in clients.values():
        wait_for_failing_checks(client, set())


def test_log_server_is_not_ready_until_its_replicas_have_recovered(cluster):
    cluster.run("database", "create", "db", "--shards=1")
    cluster.kill_node("log-1", "log-2", "log-3")
    cluster.start_node("log-1")
    client = HttpClient.connect(cluster, "log-1")
    wait_for_failing_checks(client, {"recovery"})
    cluster.start()
    wait_for_failing_checks(client, set())


def test_log_lines_are_json_and_keep_text_intact(cluster, api):
    name = '"} {"level":"error'
    api.call("POST", "/v1/databases", {"name": name, "shard_count": 1})
    api.send("DELETE", '/v1/databases/"}\\')
    cluster.run("shard", "split", name, "--shard=1")
    nodes = [node for node in cluster.list_nodes() if node.role != "etcd"]
    cluster.stop()
    lines = []
    for node in nodes:
        for line in map(json.loads, Path(node.log_file).read_text().splitlines()):
            assert list(line) == ["time", "level", "node", "event", "fields"]
            assert line["node"] == node.name
            lines.append(line)
    fields_by_event = {line["event"]: line["fields"] for line in lines}
    assert fields_by_event["split_finished"]["shard_id"] == 1
    assert fields_by_event["admin_request"]["path"] == '/v1/databases/"}\\'
    assert sum(line["event"] == "node_started" for line in lines) == len(nodes)
