"""A planted replay bug on WAL that has neither digests nor images as evidence against it."""

import json

import pytest

from tests.cluster.test_replay_verification import NO_DIGESTS, WORKLOAD


@pytest.fixture
def defective_cluster(start_cluster):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=512", has_hooks=True)
    cluster.activate_hook("defect.replay.write_wrong_byte")
    cluster.activate_hook("defect.shard.skip_audit")
    return cluster


def run_benchmark(cluster, workload):
    path = cluster.directory / "workload.toml"
    path.write_text(workload)
    return json.loads(cluster.run("--json", "bench", "--workload", path, check=False).stdout)


def test_audit_finding_during_an_outage_survives_a_restart(defective_cluster):
    cluster = defective_cluster
    run_benchmark(cluster, WORKLOAD + NO_DIGESTS)
    store_directory, moved_directory = cluster.directory / "objects", cluster.directory / "moved"
    store_directory.rename(moved_directory)
    finding = json.loads(cluster.run("--json", "audit", "db", check=False).stdout)["findings"][0]
    relation, fork, block = finding["key"].split(":")
    command = ["page", "get", "db", f"--relation={relation}", f"--fork={fork}", f"--block={block}"]
    command.append(f"--lsn={finding['last_lsn']}")
    assert b"evidence=audit" in cluster.run(*command, check=False).stderr
    cluster.kill_node(cluster.list_nodes("shard-server")[0].name)
    moved_directory.rename(store_directory)
    cluster.start()
    assert cluster.run(*command, check=False).returncode == 1, "the page is served again"
