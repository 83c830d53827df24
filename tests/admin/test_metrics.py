"""The exported metrics against deploy/metrics.md and deploy/alerts.yml."""

import re
import subprocess

import yaml

from tests.support.cluster import REPOSITORY_DIRECTORY, fetch_url, wait_until
from tests.support.follower import FollowerService

PROMTOOL = REPOSITORY_DIRECTORY / ".tools/bin/promtool"
ALERTS_PATH = REPOSITORY_DIRECTORY / "deploy/alerts.yml"
ROLES_BY_HEADING = {
    "all": {"controller", "log-server", "shard-server"},
    "servers": {"log-server", "shard-server"},
    "controller": {"controller"},
    "log": {"log-server"},
    "shard": {"shard-server"},
}


def read_documented_metrics():
    """Returns (name, label names, type, role) tuples."""
    manual = (REPOSITORY_DIRECTORY / "deploy/metrics.md").read_text()
    pattern = r"^\| `(\w+)(?:{([\w,]+)})?` \| (counter|gauge|histogram) \| (\w+) \|"
    return {
        (name, ",".join(sorted(labels.split(","))), kind, role)
        for name, labels, kind, roles in re.findall(pattern, manual, re.MULTILINE)
        for role in ROLES_BY_HEADING[roles]
    }


def read_exported_metrics(node):
    text = fetch_url(node.metrics_url)
    for name, kind in re.findall(r"^# TYPE pagestore_(\w+) (\w+)", text, re.MULTILINE):
        suffix = "_count" if kind == "histogram" else ""
        for labels in re.findall(rf"^pagestore_{name}{suffix}({{.*}})? ", text, re.MULTILINE):
            yield name, ",".join(re.findall(r'(\w+)="', labels)), kind, node.role


def list_pagestore_nodes(cluster):
    return [node for node in cluster.list_nodes() if node.role != "etcd"]


def run_promtool(*arguments, text=None):
    result = subprocess.run([PROMTOOL, *arguments], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_manual_lists_exactly_what_new_nodes_export(cluster):
    nodes = list_pagestore_nodes(cluster)
    exported = {metric for node in nodes for metric in read_exported_metrics(node)}
    assert exported == read_documented_metrics()
    for node in nodes:
        run_promtool("check", "metrics", text=fetch_url(node.metrics_url))


def test_series_do_not_grow_with_databases_or_shards(cluster, api, write_workload):
    def list_series():
        return {
            node.name: set(cluster.read_metrics(node.name))
            for node in list_pagestore_nodes(cluster)
        }

    initial_series = list_series()
    cluster.run("bench", "--workload", write_workload(duration_seconds=2, count=3))
    for number in range(100):
        api.call("POST", "/v1/databases", {"name": f"db-{number}", "shard_count": 8})
    cluster.run("shard", "split", "db-0", "--shard=1")
    cluster.run("scrub", "db-0")
    cluster.run("node", "drain", "shard-1")
    assert list_series() == initial_series

    def read_controller_metric(name):
        return cluster.read_metrics(cluster.find_active_controller())[
            f"pagestore_controller_{name}"
        ]

    wait_until(lambda: read_controller_metric("shards") >= 802, "the shards are counted")
    assert read_controller_metric('servers{role="shard-server",state="draining"}') == 1
    assert cluster.sum_metric("pagestore_shard_read_seconds_count") > 0
    assert cluster.sum_metric("pagestore_shard_read_seconds_sum") > 0


def test_alerts_are_valid_and_each_has_a_passing_unit_test():
    tests_path = ALERTS_PATH.with_name("alerts_test.yml")
    run_promtool("check", "rules", ALERTS_PATH)
    run_promtool("test", "rules", tests_path)
    firing_names = {
        check["alertname"]
        for test in yaml.safe_load(tests_path.read_text())["tests"]
        for check in test["alert_rule_test"]
        if check.get("exp_alerts")
    }
    assert firing_names == set(re.findall(r"- alert: (\w+)", ALERTS_PATH.read_text()))


def test_alerts_select_only_exported_series(cluster):
    series = {
        key for node in list_pagestore_nodes(cluster) for key in cluster.read_metrics(node.name)
    }
    follower = FollowerService(
        cluster, [{"name": "missing", "source": f"host={cluster.directory}"}]
    )
    follower.wait_for_failure("missing")
    series |= set(follower.read_metrics())
    # tests/compute/test_lifecycle.py checks the selectors of a compute's series.
    selectors = re.findall(r"(pagestore_(?!compute_)\w+)(?:{(.*?)})?", ALERTS_PATH.read_text())
    assert len(selectors) > 10
    for name, matchers in selectors:
        labels = re.findall(r'\w+="[^"]*"', matchers)
        assert any(
            key.partition("{")[0] == name and all(label in key for label in labels)
            for key in series
        ), (name, matchers)
