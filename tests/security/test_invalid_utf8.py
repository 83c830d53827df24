"""Text that ends within a UTF-8 sequence gets an error, and ends no process."""

import os
import socket
import urllib.parse

import pytest
from pagestore import PagestoreError

from tests.support.admin_api import SPECIFICATION, HttpClient, resolve_reference

# Latin-1, and sequences of two, three and four bytes without their last byte.
WORDS = [b"caf\xe9", b"\xc3", b"x\xe2\x82", b"xyz\xf0\x9f\x98"]


@pytest.fixture
def cluster(start_cluster):
    """Fails the test if a node has exited."""
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--memory-mib=512")
    yield cluster
    assert [node.name for node in cluster.list_nodes() if node.pid is None] == []


def list_requests(word):
    """Yields the method and target of each operation, with word in one parameter at a time."""
    text = urllib.parse.quote(word)
    for template, operations in SPECIFICATION["paths"].items():
        for method, operation in operations.items():
            parameters = [resolve_reference(item) for item in operation.get("parameters", [])]
            values = {item["name"]: "1" for item in parameters if item["in"] == "path"}
            for item in parameters:
                path = template.format(**values | {item["name"]: text})
                is_in_path = item["in"] == "path"
                yield method.upper(), path if is_in_path else f"{path}?{item['name']}={text}"
            yield method.upper(), f"{template.format(**values)}?{text}=1"


def test_repeated_parameter_without_a_token_is_refused_by_every_role(cluster):
    for name in ("shard-1", "log-1", "controller-1"):
        url = urllib.parse.urlsplit(cluster.get_node(name).metrics_url)
        for word in WORDS:
            with socket.create_connection((url.hostname, url.port), timeout=30) as connection:
                connection.sendall(
                    b"GET /health?%s=1&%s=2 HTTP/1.1\r\nHost: localhost\r\n\r\n" % (word, word)
                )
                assert connection.recv(4096).startswith(b"HTTP/1.1 400"), (name, word)


def test_every_parameter_of_the_admin_api_gets_a_reply(cluster):
    client = HttpClient.connect(cluster)
    requests = [request for word in WORDS for request in list_requests(word)]
    assert len(requests) > 100
    for method, target in requests:
        reply = client.send(method, target, "{}" if method == "POST" else None)
        assert reply.status < 500, (method, target, reply)


def test_commands_and_the_library_accept_any_name(cluster, create_client):
    client = create_client(cluster)
    for name in map(os.fsdecode, WORDS):
        assert cluster.run(name, check=False).returncode == 2
        assert b"does not exist" in cluster.run("database", "show", name, check=False).stderr
        result = cluster.run("node", "drain", name, check=False)
        assert b"no log or shard server is named" in result.stderr
        with pytest.raises(PagestoreError, match="does not exist"):
            client.open_database(name)
        cluster.run("database", "create", name, "--shards=1")
        result = cluster.run("database", "create", name, "--shards=1", check=False)
        assert b"already exists" in result.stderr
        result = cluster.run("shard", "split", name, "--shard=99", check=False)
        assert b"has no shard_id=99" in result.stderr
        cluster.run("database", "show", name)
    listing = cluster.run("database", "list").stdout
    assert [word for word in WORDS if word not in listing] == []
