"""What a token allows, on real processes."""

import base64
import json
import re

import pytest

from tests.security import wire
from tests.support.cluster import REPOSITORY_DIRECTORY, wait_until

ROLES = ["controller", "log-server", "shard-server"]
GET_ROUTE, SPLIT_SHARD = 51, 52
ORDERED_REQUESTS = [1050, 1054, 1074, 1075, 1081, 1082, 1085]
PAGE = ["--relation=1663/5/1259", "--block=0"]
# The requests that start with a database ID, by type: the server and the scopes that allow them.
DATABASE_REQUESTS = {
    53: ("controller", {"admin"}),
    54: ("controller", {"read"}),
    69: ("controller", {"write"}),
    80: ("controller", {"read", "write", "admin"}),
    81: ("controller", {"admin"}),
    82: ("controller", {"admin"}),
    83: ("controller", {"read", "write", "admin"}),
    84: ("controller", {"read", "write", "admin"}),
    85: ("controller", set()),
    100: ("log-server", {"write"}),
    101: ("log-server", {"write"}),
    103: ("log-server", {"read", "write", "admin"}),
    104: ("log-server", {"read"}),
    106: ("log-server", {"write"}),
    109: ("log-server", {"read", "write", "admin"}),
    121: ("log-server", {"write"}),
    130: ("log-server", {"admin"}),
    131: ("log-server", {"write"}),
    132: ("log-server", {"write"}),
    **{frame_type: ("log-server", {"write"}) for frame_type in range(133, 136)},
    139: ("log-server", {"write"}),
    143: ("log-server", {"read", "write", "admin"}),
    233: ("log-server", {"read", "write"}),
    234: ("controller", {"admin"}),
    **{frame_type: ("shard-server", {"read"}) for frame_type in range(300, 305)},
    310: ("shard-server", {"read", "write", "admin"}),
    311: ("shard-server", {"admin"}),
    330: ("shard-server", {"admin"}),
    333: ("log-server", {"write", "admin"}),
    347: ("shard-server", {"read", "write", "admin"}),
    420: ("log-server", {"read"}),
    421: ("log-server", {"write"}),
    **{frame_type: ("log-server", {"write"}) for frame_type in (422, *range(425, 429), 430)},
    429: ("log-server", {"read"}),
    1054: ("controller", {"read"}),
    1081: ("controller", {"admin"}),
    1082: ("controller", {"admin"}),
    1085: ("controller", set()),
}
DENIED, MALFORMED, SERVED = "denied", "malformed", "served"


def list_messages():
    """Returns the type of each message by name."""
    pattern = re.compile(r"struct (\w+) \{\s+static constexpr uint16_t kType = (\d+);")
    texts = (path.read_text() for path in (REPOSITORY_DIRECTORY / "src").rglob("*.h"))
    return {name: int(number) for text in texts for name, number in pattern.findall(text)}


def list_outcomes(connection, frame_type, prefix):
    """Sends prefix with each number of zero fields, one of which is a well-formed request."""
    outcomes = set()
    for field_count in range(24):
        try:
            connection.call(frame_type, prefix + bytes(field_count))
            outcomes.add(SERVED)
        except wire.RemoteError as error:
            is_denied = error.code == wire.PERMISSION_DENIED
            outcomes.add(DENIED if is_denied else MALFORMED if MALFORMED in str(error) else SERVED)
    return outcomes - {MALFORMED}


def test_every_message_has_an_access_rule():
    rules = (REPOSITORY_DIRECTORY / "src/node/access_rules.cc").read_text()
    names = set(re.findall(r"\w+", " ".join(re.findall(r"add_rules<(.*?)>", rules, re.DOTALL))))
    assert len(list_messages()) >= 40
    assert set(list_messages()) - names == set()


def test_no_request_reaches_another_database(secured):
    token = secured.create_token("read,write,admin", "a")
    for role in ROLES:
        connection = secured.connect(role, token)
        for frame_type in [*list_messages().values(), *ORDERED_REQUESTS, 999]:
            for prefix in (wire.encode(secured.ids["b"]), wire.encode(b"b"), wire.encode(1, b"b")):
                # Each prefix could also be read as the ID of the token's own database.
                if prefix[0] != secured.ids["a"] or frame_type not in DATABASE_REQUESTS:
                    assert SERVED not in list_outcomes(connection, frame_type, prefix), frame_type


@pytest.mark.parametrize("scope", ["read", "write", "admin"])
def test_each_scope_allows_exactly_its_requests(secured, scope):
    token = secured.create_token(scope, "a")
    for frame_type, (role, scopes) in DATABASE_REQUESTS.items():
        connection = secured.connect(role, token)
        assert list_outcomes(connection, frame_type, wire.encode(secured.ids["b"])) == {DENIED}
        expected = {SERVED if scope in scopes else DENIED}
        assert list_outcomes(connection, frame_type, wire.encode(secured.ids["a"])) == expected


def test_commands_are_confined_to_the_database_of_the_token(secured, tmp_path):
    token = secured.create_token("read,write,admin", "a")
    assert secured.run_with_token(token, "database", "show", "a") == ""
    assert secured.run_with_token(token, "shard", "split", "a", "--shard=1") == ""
    errors = {
        secured.run_with_token(token, *command, name, *options)
        for name in ("b", "missing")
        for command, options in [
            (["database", "show"], []),
            (["database", "delete"], []),
            (["page", "get"], PAGE),
            (["wal", "append"], [f"--wal-directory={tmp_path}"]),
        ]
    }
    assert len(errors) == 1 and "permission denied" in errors.pop()
    for arguments in [
        ["shard", "split", "b", "--shard=1"],
        ["database", "list"],
        ["database", "create", "c", "--shards=1"],
        ["node", "list"],
        ["node", "drain", "shard-1"],
        ["scrub", "a"],
    ]:
        assert "permission denied" in secured.run_with_token(token, *arguments), arguments
    assert len(secured.cluster.show_database("b")["shards"]) == 1


def test_token_is_useless_for_a_later_database_of_the_same_name(secured):
    token = secured.create_token("read,write,admin", "a")
    secured.cluster.run("database", "delete", "a")
    new_id = secured.cluster.run_json("database", "create", "a", "--shards=1")["id"]
    for arguments in [["database", "show", "a"], ["shard", "split", "a", "--shard=1"]]:
        assert "not found" in secured.run_with_token(token, *arguments)
    for role in ("controller", "shard-server"):
        with pytest.raises(wire.RemoteError):
            secured.connect(role, token).call(GET_ROUTE, wire.encode(b"a", new_id, 0))
    for frame_type, (role, _) in DATABASE_REQUESTS.items():
        connection = secured.connect(role, token)
        assert list_outcomes(connection, frame_type, wire.encode(new_id)) == {DENIED}


def test_cluster_scopes_exclude_data_and_node_requests(secured):
    token = secured.create_token("monitor")
    for arguments in [["database", "list"], ["node", "list"], ["database", "show", "a"]]:
        assert secured.run_with_token(token, *arguments) == ""
    for arguments in [["page", "get", "a", *PAGE], ["database", "delete", "a"]]:
        assert "permission denied" in secured.run_with_token(token, *arguments)
    connection = secured.connect("log-server", secured.create_token("cluster-admin"))
    for frame_type in (1, 102, 105, 150, 151, 207):
        assert list_outcomes(connection, frame_type, b"") == {DENIED}


def encode_part(document):
    return base64.urlsafe_b64encode(json.dumps(document).encode()).decode().rstrip("=")


def test_forged_and_foreign_tokens_are_refused(secured, tmp_path):
    header, claims, signature = secured.create_token("read", "a").split(".")
    forged_claims = encode_part({"aud": "pagestore", "scope": "node", "exp": 2**40})
    secured.cluster.run("credentials", "init", f"--authority={tmp_path}")
    for token, cause in [
        ("", "is missing"),
        ("a.b.c", "not a JSON Web Token"),
        (f"{header}.{forged_claims}.{signature}", "invalid signature"),
        (f"{header}.{claims}.", "invalid signature"),
        (f"{encode_part({'alg': 'none'})}.{forged_claims}.", "not signed with EdDSA"),
        ((tmp_path / "token").read_text().strip(), "another cluster"),
    ]:
        with pytest.raises(wire.RemoteError, match=cause) as error:
            secured.connect("controller", token)
        assert error.value.code == wire.UNAUTHENTICATED
    with pytest.raises(wire.RemoteError, match="the token is missing"):
        secured.connect("controller", None).call(GET_ROUTE, wire.encode(b"a", 0, 0))


def test_expiry_closes_open_connections(secured):
    token = secured.create_token("read", "a", "--valid-days=0.0001")
    connection = secured.connect("controller", token)
    with pytest.raises(wire.RemoteError, match="expired at"):
        connection.receive_reply()
    assert "the token expired at" in secured.run_with_token(token, "database", "show", "a")


def test_key_rotation_needs_no_restart(secured):
    cluster = secured.cluster
    pids = [node.pid for node in cluster.list_nodes()]
    old_token = secured.create_token("read", "a")
    connection = secured.connect("controller", old_token)
    assert b"activate-key" not in cluster.run("token", "add-key").stderr
    assert b"activate-key" in cluster.run("token", "retire-keys", check=False).stderr
    cluster.run("token", "activate-key")
    new_token = secured.create_token("read", "a", f"--database-id={secured.ids['a']}")
    show = ["database", "show", "a"]
    wait_until(lambda: secured.run_with_token(new_token, *show) == "", "nodes have the new key")
    assert connection.call(GET_ROUTE, wire.encode(b"a", 0, 0))
    # Each node reloads its keys on its own timer.
    connections = [connection] + [
        secured.connect_to_address(node.address, old_token)
        for node in cluster.list_nodes()
        if node.role != "etcd"
    ]
    cluster.run("token", "retire-keys")
    for connection in connections:
        with pytest.raises(wire.RemoteError, match="retired key"):
            connection.receive_reply()
    assert "retired key" in secured.run_with_token(old_token, *show)
    cluster.run("shard", "split", "a", "--shard=1")
    assert [node.pid for node in cluster.list_nodes()] == pids
