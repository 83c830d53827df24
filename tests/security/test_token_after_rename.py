"""A token stays with its renamed database, under the name for which it was issued."""

import pytest

from tests.security import wire
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise


def test_token_restores_its_renamed_database(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "shop", "--shards=1", "--initdb")
    token_path = tmp_path / "shop.token"
    cluster.run("token", "create", "--database=shop", "--scope=read", f"--output-file={token_path}")
    token_option = f"--token-file={token_path}"
    cluster.run("database", "rename", "shop", "store")
    cluster.run(token_option, "page", "get", "shop", "--relation=1663/5/1259", "--block=0")

    output_option = f"--output-directory={tmp_path}/restored"
    result = cluster.run(token_option, "restore", "shop", output_option, check=False)
    check_promise(result.returncode == 0, result.stderr.decode())


def test_token_gets_only_the_route_of_its_own_id(secured):
    get_route_type = 51
    connection = secured.connect("controller", secured.create_token("read", "a"))
    secured.cluster.run("database", "rename", "a", "renamed")

    def get_route(name, database_id):
        return connection.call(get_route_type, wire.encode(name, database_id, 0))

    assert b"renamed" in get_route(b"renamed", secured.ids["a"])
    for database_id in (secured.ids["a"], secured.ids["b"], 0):
        errors = set()
        for name in (b"b", b"x"):  # Only the first exists.
            with pytest.raises(wire.RemoteError) as error:
                get_route(name, database_id)
            errors.add(str(error.value).replace("'b'", "'x'").replace('"b"', '"x"'))
        assert len(errors) == 1
