"""Tokens and TLS on the HTTP port."""

import http.client
import re
import ssl
import urllib.parse

from tests.support.admin_api import SPECIFICATION, HttpClient, create_token

CLUSTER_SCOPES = {"monitor", "cluster-admin"}


def list_requests(database_name):
    """Yields (method, target, scopes, names_database). The input is invalid, so nothing changes."""
    for template, operations in SPECIFICATION["paths"].items():
        path = re.sub(r"{\w+}", "1", template.replace("{database}", database_name))
        for method, operation in operations.items():
            target = path if method == "post" else f"{path}?unknown=1"
            if "onlyDatabase" in str(operation.get("parameters")):
                yield (
                    method.upper(),
                    f"{target}&database={database_name}",
                    operation["x-scopes"],
                    True,
                )
            yield method.upper(), target, operation["x-scopes"], "{database}" in template


def send_invalid_request(client, method, target):
    return client.send(method, target, '{"unknown": 1}' if method == "POST" else None)


def test_each_route_requires_its_specified_scope_for_its_database(cluster, api):
    for name in ("own", "other"):
        cluster.run("database", "create", name, "--shards=1")
    for scope in ["read", "write", "admin", *CLUSTER_SCOPES]:
        options = [] if scope in CLUSTER_SCOPES else ["--database=own"]
        client = HttpClient(api.address, create_token(cluster, scope, *options))
        for name in ("own", "other"):
            for method, target, scopes, names_database in list_requests(name):
                applies = scope in CLUSTER_SCOPES or (names_database and name == "own")
                is_allowed = scope == "cluster-admin" or (scope in scopes and applies)
                reply = send_invalid_request(client, method, target)
                assert reply.status == (400 if is_allowed else 403), (scope, method, target, reply)
    for token in (None, "invalid", api.token[:-8] + "A" * 8):
        for method, target, _, _ in list_requests("own"):
            assert (
                send_invalid_request(HttpClient(api.address, token), method, target).status == 401
            )


def test_database_token_learns_no_other_name_and_ends_with_its_database(cluster, api):
    for name in ("own", "other"):
        cluster.run("database", "create", name, "--shards=1")
    client = HttpClient(api.address, create_token(cluster, "admin", "--database=own"))
    assert (
        client.send("GET", "/v1/databases/other").text
        == client.send("GET", "/v1/databases/absent").text
    )
    listed = client.call("GET", "/v1/activity", database="own", search="other")["databases"]
    assert [database["name"] for database in listed] == ["own"]
    client.call("DELETE", "/v1/databases/{database}", database="own")
    cluster.run("database", "create", "own", "--shards=1")
    assert client.send("DELETE", "/v1/databases/own").status == 403


def test_port_serves_tls_on_which_metrics_need_a_token(cluster, api):
    context = ssl.create_default_context(cafile=next(cluster.directory.glob("*/ca.crt")))

    def get_status(path, headers):
        connection = http.client.HTTPSConnection(api.address, timeout=60, context=context)
        connection.request("GET", path, headers=headers)
        with connection.getresponse() as response:
            return response.status

    for path in ("/v1/nodes", "/metrics"):
        assert get_status(path, {}) == 401
        assert get_status(path, {"Authorization": f"Bearer {api.token}"}) == 200
    assert get_status("/health/live", {}) == 200


def test_plaintext_cluster_needs_no_token_and_refuses_foreign_host_names(start_cluster):
    cluster = start_cluster("--plaintext", "--controllers=1", "--shard-servers=1")
    client = HttpClient(
        urllib.parse.urlsplit(cluster.run_json("cluster", "status-page")["url"]).netloc
    )
    assert client.call("GET", "/v1/cluster")["database_count"] == 0
    assert client.send("GET", "/v1/cluster", Host="example.invalid").status == 403
