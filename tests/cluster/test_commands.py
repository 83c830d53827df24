"""The conventions of the command line, and the database, shard, node and page commands."""

import base64
import json

import pytest

from tests.support import postgres
from tests.support.cluster import Cluster, wait_until

PAGE = ["db", "--relation=1663/5/16384", "--fork=main", "--block=1"]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([], "subcommand is required"),
        (["database"], "subcommand is required"),
        (["database", "create", "db"], "--shards is required"),
        (["database", "create", "db", "--shards=0"], "shard_count=0"),
        (["database", "create", "db", "--shards=-1"], "'-1' is not an integer"),
        (["database", "list", "extra"], "extra"),
        (["page", "get", *PAGE, "--lsn=12"], "--lsn"),
        (["page", "get", "db", "--relation=5/16384", "--block=0"], "TABLESPACE/DATABASE/RELATION"),
        (["page", "get", "db", "--relation=1/2/3", "--block=4294967295"], "last block number"),
        (["shard", "split", "db", "--shard=1", "--cut-hash=xyz"], "hexadecimal"),
        (["database", "list", "--controller=127.0.0.1"], "must be HOST:PORT"),
        (
            ["database", "create", "db", "--shards=1", "--retention=1w"],
            "the unit s, m, min, h or d",
        ),
        (["log-server", "--check-config", "--data-directory=~/data"], "'~' is not expanded"),
        (["log-server", "--check-config", "--object-store=~/objects"], "'~' is not expanded"),
    ],
)
def test_usage_error_has_status_2_and_names_the_cause(tmp_path, arguments, message):
    result = Cluster(tmp_path).run(*arguments, check=False)
    assert (result.returncode, result.stdout) == (2, b"")
    assert message in result.stderr.decode()


def test_missing_cluster_is_a_failure_with_a_json_document(tmp_path):
    cluster = Cluster(tmp_path / "missing")
    for command in (["cluster", "status"], ["cluster", "down"], ["database", "list"]):
        result = cluster.run(*command, "--json", check=False)
        assert result.returncode == 1
        assert json.loads(result.stdout)["error"]["code"] == "not found"
    assert not cluster.directory.exists()
    del cluster.environment["PAGESTORE_CLUSTER"]
    assert cluster.run("database", "list", check=False).returncode == 2


def test_global_options_are_accepted_at_every_position(cluster):
    controllers = ",".join(node.address for node in cluster.list_nodes("controller"))
    other = Cluster(cluster.directory / "unused")
    for option in ([f"--cluster={cluster.directory}"], ["--controller", controllers]):
        for index in range(3):
            arguments = ["database", "list"]
            arguments[index:index] = [*option, "--json"]
            assert json.loads(other.run(*arguments).stdout) == {"databases": []}


def test_database_names_are_plain_text(cluster):
    names = ["../up", "a b/c", "größe", '{"}', "x" * 255]
    for name in names:
        assert cluster.run_json("database", "create", name, "--shards=1")["name"] == name
    listing = cluster.run_json("database", "list")["databases"]
    assert [database["name"] for database in listing] == sorted(names)
    for name, message in [("a b/c", b"already exists"), ("a\nb", b"control character")]:
        assert message in cluster.run("database", "create", name, "--shards=1", check=False).stderr
    assert b"does not exist" in cluster.run("database", "show", "absent", check=False).stderr


def test_parent_answers_at_cutover_and_one_child_above(cluster, wal_directory):
    append = ["wal", "append", "db", f"--wal-directory={wal_directory}"]
    cluster.run("database", "create", "db", "--shards=1", "--stripe-size=4")
    cluster.run(*append, "--until-lsn=0/1200000")
    split = cluster.run_json("shard", "split", "db", "--shard=1", "--cut-hash=80000000")
    cutover_lsn = split["cutover_lsn"]
    assert cutover_lsn == cluster.show_database("db")["commit_lsn"]
    wait_until(
        lambda: len({shard["server"] for shard in cluster.show_database("db")["shards"][1:]}) == 2,
        "the right child has moved",
    )
    cluster.run(*append)
    database = cluster.show_database("db")
    assert [
        (shard["state"], shard["hash_range"], shard["start_lsn"], shard["end_lsn"])
        for shard in database["shards"]
    ] == [
        ("sealed", "00000000-ffffffff", "0/0", cutover_lsn),
        ("active", "00000000-7fffffff", cutover_lsn, None),
        ("active", "80000000-ffffffff", cutover_lsn, None),
    ]
    for lsn, possible_ids in ((cutover_lsn, {1}), (database["commit_lsn"], {2, 3})):
        owner_id = cluster.run_json("page", "explain", *PAGE, f"--lsn={lsn}")["owner"]["id"]
        assert owner_id in possible_ids
        page = cluster.run("page", "get", *PAGE, f"--lsn={lsn.lower()}").stdout
        assert len(page) == 8192 and any(page)
        for shard_id in (1, 2, 3):
            result = cluster.run(
                "page", "get", *PAGE, f"--lsn={lsn}", f"--shard={shard_id}", check=False
            )
            expected = (0, page) if shard_id == owner_id else (1, b"")
            assert (result.returncode, result.stdout) == expected
    assert base64.b64decode(cluster.run_json("page", "get", *PAGE)["base64"]) == page
    assert cluster.run_json("page", "size", *PAGE[:2])["block_count"] > 1
    assert not cluster.run_json("page", "size", "db", "--relation=1/2/3")["exists"]


def test_migrate_and_drain_move_shards(cluster, load_database):
    lsn = load_database(cluster)
    assert cluster.run_json("shard", "migrate", "db", "--shard=1", "--to=shard-3")["replicas"] == [
        "shard-3"
    ]
    assert (
        cluster.run("shard", "migrate", "db", "--shard=1", "--to=log-1", check=False).returncode
        == 1
    )
    assert cluster.run_json("node", "drain", "shard-3")["replica_count"] == 0
    leader = cluster.show_database("db")["log"]["leader"]
    assert cluster.run_json("node", "drain", leader)["leader_count"] == 0
    assert not cluster.run_json("node", "undrain", leader)["is_draining"]
    assert b"is up" in cluster.run("node", "mark-lost", leader, check=False).stderr
    cluster.kill_node("shard-3", leader)
    cluster.run("verify", "db", f"--lsn={lsn}")


def test_delete_returns_the_space_and_frees_the_name(cluster, load_database):
    load_database(cluster)
    cluster.run("shard", "split", "db", "--shard=1")

    def has_objects():
        return any(path.is_file() for path in cluster.directory.glob("objects/databases/**/*"))

    wait_until(has_objects, "the parent has flushed")
    cluster.run("database", "delete", "db")
    wait_until(lambda: not has_objects(), "the objects are deleted", timeout_seconds=120)
    assert cluster.run_json("database", "create", "db", "--shards=1")["commit_lsn"] == "0/0"


def test_retention_refuses_old_lsn_unless_leased(cluster, wal_directory):
    append = ["wal", "append", "db", f"--wal-directory={wal_directory}"]
    cluster.run("database", "create", "db", "--shards=2", "--retention=0")
    cluster.run("database", "lease", "db", "--lsn=0/1100000", "--duration=3600")
    cluster.run(*append)
    cluster.run("database", "create", "unleased", "--shards=2", "--retention=0")
    cluster.run("wal", "append", "unleased", f"--wal-directory={wal_directory}")
    end_lsn = cluster.show_database("unleased")["commit_lsn"]
    wait_until(
        lambda: cluster.show_database("unleased")["retention_lsn"] == end_lsn, "retention advances"
    )
    old_read = ["page", "get", "unleased", *PAGE[1:], "--lsn=0/1100000"]
    wait_until(
        lambda: b"too old" in cluster.run(*old_read, check=False).stderr, "the read is refused"
    )
    cluster.run("page", "get", *PAGE, "--lsn=0/1100000")


def test_failed_import_leaves_no_database(cluster):
    with postgres.create_scratch_directory() as directory:
        with postgres.PostgresServer.initialize(directory / "server", {}, ()) as server:
            server.start()
            relation_path = server.run_sql("SELECT pg_relation_filepath('pg_proc')").strip()
            backup_directory = server.take_base_backup(directory / "backup")
        create = ["database", "create", "db", "--shards=2", "--from-base-backup"]
        assert cluster.run(*create, directory, check=False).returncode == 1

        relation_file = backup_directory / relation_path
        content = relation_file.read_bytes()
        relation_file.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        assert b"deleted again" in cluster.run(*create, backup_directory, check=False).stderr
        assert cluster.run_json("database", "list") == {"databases": []}

        relation_file.write_bytes(content)
        assert cluster.run_json(*create, backup_directory)["commit_lsn"] != "0/0"


def test_http_port_as_controller_address_is_named(cluster):
    address = cluster.get_node("controller-1").metrics_url.split("/")[2]
    options = [f"--controller={address}", f"--credentials={cluster.directory}/credentials"]
    result = cluster.run("database", "list", *options, check=False)
    assert b"answers with HTTP" in result.stderr
