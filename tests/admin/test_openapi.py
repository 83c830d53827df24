"""docs/openapi.yaml against the routes and the replies of a running controller."""

import copy
import re

import jsonschema
import pytest

from tests.support.admin_api import SPECIFICATION, validate_content
from tests.support.cluster import REPOSITORY_DIRECTORY, wait_until

DATABASE = "/v1/databases/{database}"
OPERATIONS = {
    (method.upper(), path): operation
    for path, operations in SPECIFICATION["paths"].items()
    for method, operation in operations.items()
}


def test_source_and_manual_have_the_specified_routes():
    source = (REPOSITORY_DIRECTORY / "src/admin/api_routes.cc").read_text()
    assert set(re.findall(r'{"([A-Z]+)",\s+"(/[^"]*)"', source)) == set(OPERATIONS)
    manual = (REPOSITORY_DIRECTORY / "docs/reference.md").read_text()
    assert set(re.findall(r"^\| `([A-Z]+) (/v1\S*)`", manual, re.MULTILINE)) == set(OPERATIONS)


def test_server_allows_exactly_the_specified_methods(api):
    for path, operations in SPECIFICATION["paths"].items():
        reply = api.send("PATCH", re.sub(r"{\w+}", "1", path))
        assert reply.status == 405
        assert set(reply.headers["Allow"].lower().split(", ")) == set(operations)
    assert api.send("GET", "/v1/unknown").status == 404
    expected_text = (REPOSITORY_DIRECTORY / "docs/openapi.yaml").read_text()
    assert api.send("GET", "/openapi.yaml").text == expected_text


def test_validation_rejects_missing_extra_and_mistyped_members(api):
    response = OPERATIONS["GET", "/v1/nodes"]["responses"]["200"]
    document = api.call("GET", "/v1/nodes")
    for change in (dict.popitem, lambda node: node.update(x=1), lambda node: node.update(is_up=1)):
        changed = copy.deepcopy(document)
        change(changed["nodes"][0])
        with pytest.raises(jsonschema.ValidationError):
            validate_content(response, changed)


def check_database_operations(cluster, api, name):
    body = {"name": name, "shard_count": 2, "stripe_size": 8, "retention_seconds": 3600}
    created = api.call("POST", "/v1/databases", body)
    assert created == api.call("GET", DATABASE, database=name) == cluster.show_database(name)
    assert api.request("POST", "/v1/databases", body).status == 409
    listed = api.call("GET", "/v1/databases")["databases"]
    assert listed == cluster.run_json("database", "list")["databases"]
    assert (listed[0]["stripe_size"], listed[0]["retention_seconds"]) == (8, 3600)
    lease = {"lsn": created["commit_lsn"], "duration_seconds": 60}
    assert api.call("POST", f"{DATABASE}/leases", lease, database=name) == lease
    retention = api.call(
        "POST", f"{DATABASE}/retention", {"retention_seconds": 7200}, database=name
    )
    assert retention == api.call("GET", f"{DATABASE}/retention", database=name)
    assert retention == cluster.run_json("database", "retention", name)
    assert (retention["retention_seconds"], len(retention["leases"])) == (7200, 1)
    assert api.call("DELETE", f"{DATABASE}/leases", database=name, lsn=lease["lsn"])["leases"] == []
    assert (
        api.request("DELETE", f"{DATABASE}/leases", database=name, lsn=lease["lsn"]).status == 404
    )
    limits = api.call("POST", f"{DATABASE}/limits", {"max_lease_seconds": 600}, database=name)
    assert limits == api.call("GET", f"{DATABASE}/limits", database=name)
    assert limits == cluster.run_json("database", "limits", name)
    assert api.call("GET", f"{DATABASE}/usage", database=name)["id"] == created["id"]
    assert len(api.call("GET", f"{DATABASE}/replicas", database=name)["replicas"]) == 2


def check_shard_operations(api, name):
    path = f"{DATABASE}/shards/{{shard}}"
    split = api.call("POST", f"{path}/split", {"cut_hash": "1000"}, database=name, shard=1)
    assert split["children"][0]["hash_range"] == "00000000-00000fff"
    (state,) = api.call("GET", "/v1/cluster")["splits"]
    assert (state["database"], state["state"], state["child_ids"]) == (name, "committed", [3, 4])
    target = "shard-1" if split["children"][0]["server"] != "shard-1" else "shard-2"
    moved = api.call("POST", f"{path}/migrate", {"to": target}, database=name, shard=3)
    assert moved["server"] == target
    (activity,) = api.call("GET", "/v1/activity", database=name)["databases"]
    assert [shard["state"] for shard in activity["shards"]] == ["sealed"] + ["active"] * 3
    merge = api.call("POST", f"{path}/merge", {"with": 4}, database=name, shard=2)
    assert merge["shard"]["hash_range"] == "00001000-ffffffff"
    assert api.call("GET", "/v1/quarantine")["entries"] == []
    api.call("POST", "/v1/scrub", {"database": name, "rate_mib": 100})
    wait_until(
        lambda: all(worker["pass_count"] for worker in api.call("GET", "/v1/scrub")["workers"]),
        "every worker has finished a pass",
    )


def check_node_operations(cluster, api, database_name):
    path = "/v1/nodes/{node}"
    assert api.call("GET", "/v1/nodes") == cluster.run_json("node", "list")
    node = api.call("GET", DATABASE, database=database_name)["shards"][-1]["server"]
    assert api.call("POST", f"{path}/drain", node=node)["is_draining"]
    wait_until(lambda: api.call("GET", path, node=node)["pending_move_count"] == 0, "it is drained")
    assert api.call("GET", path, node=node)["replica_count"] == 0
    assert not api.call("POST", f"{path}/undrain", node=node)["is_draining"]
    assert api.request("POST", f"{path}/mark-lost", node=node).status == 409
    cluster.kill_node(node)
    wait_until(lambda: not api.call("GET", path, node=node)["is_up"], "the node is down")
    assert api.call("POST", f"{path}/mark-lost", node=node)["is_lost"]
    assert api.call("GET", "/v1/quarantine")["unreachable_servers"] == []


def check_branch_operations(cluster, api, lsn):
    body = {"name": "child", "lsn": lsn, "retention_seconds": 60}
    branch = api.call("POST", f"{DATABASE}/branches", body, database="db")
    assert branch["branch"] == {"parent_id": cluster.show_database("db")["id"], "lsn": lsn}
    assert api.request("POST", f"{DATABASE}/branches", body, database="db").status == 409
    renamed = api.call("POST", f"{DATABASE}/rename", {"name": "renamed"}, database="child")
    assert renamed == {"name": "renamed", "id": branch["id"]}
    assert api.call("GET", f"{DATABASE}/retention", database="renamed")["retention_seconds"] == 60


def test_every_operation_takes_effect_and_replies_as_specified(cluster, api, load_database):
    name = 'a/b c+d%2F?#"é'
    check_database_operations(cluster, api, name)
    check_shard_operations(api, name)
    check_branch_operations(cluster, api, load_database(cluster))
    check_node_operations(cluster, api, name)
    api.call("DELETE", DATABASE, database=name)
    assert api.request("GET", DATABASE, database=name).status == 404
    assert api.succeeded_operation_ids == {item["operationId"] for item in OPERATIONS.values()}
