"""Paging, invalid input, limits and standbys of the admin API."""

import contextlib
import os
import socket

from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until


def list_all_pages(api, path, **parameters):
    pages = [api.call("GET", path, **parameters)]
    while cursor := pages[-1]["next_cursor"]:
        pages.append(api.call("GET", path, cursor=cursor, **parameters))
    return [[database["name"] for database in page["databases"]] for page in pages]


def open_socket(api):
    host, _, port = api.address.rpartition(":")
    return socket.create_connection((host, int(port)), timeout=60)


def exchange_bytes(api, request):
    with open_socket(api) as connection:
        connection.sendall(request)
        return connection.makefile("rb").readline().decode()


def test_pages_cover_each_database_once(cluster, api):
    # The second name is not UTF-8, and ends a page.
    for name in ["Shop-1", os.fsdecode(b"a\xff"), "b", "shop-2"]:
        cluster.run("database", "create", name, "--shards=1")
    for path in ("/v1/databases", "/v1/activity"):
        assert list_all_pages(api, path, limit=2) == [["Shop-1", "a\ufffd"], ["b", "shop-2"]]
        assert list_all_pages(api, path, limit=1, search="SHOP") == [["Shop-1"], ["shop-2"]]
        assert list_all_pages(api, path, search="absent") == [[]]


def test_invalid_input_is_named_and_changes_nothing(api):
    for body, expected_message in [
        ("{", "not JSON"),
        ("[" * 30000 + "]" * 30000, "not a JSON object"),
        ('{"name": ' + "[" * 30000 + "]" * 30000 + ', "shard_count": 1}', "must be a string"),
        ('{"name": "db"}', '"shard_count" is required'),
        ('{"name": "db", "shard_count": "1"}', '"shard_count" must be an integer'),
        ('{"name": "db", "shard_count": 4294967297}', '"shard_count" must be an integer'),
        ('{"name": "db", "shard_count": 0}', "shard_count"),
        ('{"name": "db", "shard_count": 1, "shards": 1}', '"shards" is unknown'),
        ('{"name": "a\\nb", "shard_count": 1}', "control character"),
    ]:
        reply = api.send("POST", "/v1/databases", body)
        assert reply.status == 400 and expected_message in reply.parse_json()["error"]["message"]
    valid_body = '{"name": "db", "shard_count": 1}'
    assert api.send("POST", "/v1/databases", valid_body, Content_Type="text/plain").status == 400
    for query in ["limit=0", "limit=1001", "limit=x", "limit=1&limit=2", "cursor=%21", "size=1"]:
        assert api.send("GET", f"/v1/databases?{query}").status == 400
    assert api.call("GET", "/v1/databases")["databases"] == []


def test_oversized_and_malformed_requests_are_refused_early(api):
    start = b"POST /v1/databases HTTP/1.1\r\nHost: localhost\r\n"
    for request, expected_status in [
        (start + b"Content-Length: 1000000000000\r\n\r\n", 413),
        (
            start
            + b"Transfer-Encoding: chunked\r\n\r\n"
            + (b"400\r\n" + b"x" * 1024 + b"\r\n") * 65,
            413,
        ),
        (start + b"X: y\r\n" * 4000, 431),
        (b"GET /" + b"x" * 20000, 431),
        (b"\x00\x01 not HTTP\r\n\r\n", 400),
    ]:
        assert f" {expected_status} " in exchange_bytes(api, request)
    assert api.send("GET", "/health/live").status == 200


def test_idle_connections_are_limited_and_time_out(api):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_socket(api)) for _ in range(257)]
        assert connections[0].recv(100) == b""
        connections[-1].sendall(b"GET /")
        assert connections[-1].recv(100) == b""
        assert " 200 " in exchange_bytes(api, b"GET /health HTTP/1.0\r\n\r\n")


def test_standby_redirects_to_the_active_controller(cluster, api):
    active_name = cluster.find_active_controller()
    (standby_name,) = {"controller-1", "controller-2"} - {active_name}
    standby = HttpClient.connect(cluster, standby_name)
    for method, target in [
        ("GET", "/"),
        ("GET", "/v1/databases?search=a%20b"),
        ("DELETE", "/v1/databases/a%2Fb"),
    ]:
        reply = standby.send(method, target)
        assert (reply.status, reply.headers["Location"]) == (307, f"http://{api.address}{target}")
    cluster.kill_node(active_name)
    wait_until(lambda: standby.send("GET", "/v1/cluster").status == 200, "the standby takes over")
    controllers = standby.call("GET", "/v1/cluster")["controllers"]
    states = {item["name"]: (item["is_up"], item["is_active"]) for item in controllers}
    assert states == {active_name: (False, False), standby_name: (True, True)}
