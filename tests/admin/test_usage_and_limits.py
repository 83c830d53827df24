"""database usage, limits and set-limits, and their routes."""

import json

import pytest
from pagestore import Relation

from tests.support.cluster import wait_until
from tests.support.wal_generator import PAGE_SIZE, WalGenerator, make_key

DATABASE = "/v1/databases/{database}"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=4")
    return cluster


def append_pages(writer, generator, relation, page_count):
    for block in range(page_count):
        generator.append_page_image(make_key(block, relation))
    chunk = generator.take_chunk()
    return writer.append(chunk), len(chunk.content)


def test_usage_survives_a_restart_of_the_cluster(cluster, api, create_client):
    empty = cluster.run_json("database", "usage", "db")
    assert (empty["logical_bytes"], empty["log_bytes"], empty["read_count"]) == (0, 0, 0)
    database, generator = create_client(cluster).open_database("db"), WalGenerator()
    lsn, log_bytes = append_pages(database.open_writer(), generator, Relation(1663, 5, 20000), 20)
    database.get_pages(list(generator.pages), lsn)
    wait_until(
        lambda: api.call("GET", f"{DATABASE}/usage", database="db")["read_count"] >= 20,
        "the reads are counted",
    )
    before = cluster.run_json("database", "usage", "db")
    assert (before["logical_bytes"], before["log_bytes"]) == (20 * PAGE_SIZE, log_bytes)
    cluster.run("database", "branch", "child", "--from=db")
    cluster.stop()
    cluster.start()
    after = cluster.run_json("database", "usage", "db")
    files = (cluster.directory / f"objects/databases/{after['id']}").rglob("*.layer")
    assert after.pop("stored_bytes") >= sum(path.stat().st_size for path in files) > 20 * 8000
    assert after.items() <= before.items()
    child = cluster.run_json("database", "usage", "child")
    assert (child["logical_bytes"], child["log_bytes"]) == (20 * PAGE_SIZE, 0)
    assert child["stored_bytes"] < 20 * 8000


def test_library_writer_shrinks_a_database_above_its_size_limit(cluster, create_client):
    def exceeds_limit():
        return cluster.run_json("database", "limits", "db")["exceeds_size_limit"]

    cluster.run("database", "set-limits", "db", "--size-mib=1")
    writer, generator = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    relation = Relation(1663, 5, 20000)
    append_pages(writer, generator, relation, 129)
    wait_until(exceeds_limit, "the limit is exceeded")
    generator.append_commit(1000, [relation])
    writer.append(generator.take_chunk())
    wait_until(lambda: not exceeds_limit(), "the database has shrunk")


def test_limits_are_validated_inherited_and_refuse_a_long_lease(cluster, api, create_client):
    writer = create_client(cluster).open_database("db").open_writer()
    append_pages(writer, WalGenerator(), Relation(1663, 5, 20000), 1)
    for body in ({"max_lease_seconds": 59}, {"max_log_bytes_per_second": 1000}):
        reply = api.request("POST", f"{DATABASE}/limits", body, database="db")
        assert reply.status == 400 and next(iter(body)) in reply.text
    assert cluster.run("database", "set-limits", "db", check=False).returncode == 2
    cluster.run("database", "set-limits", "db", "--log-rate-mib=2", "--lease-duration=1h")
    limits = api.call("POST", f"{DATABASE}/limits", {"max_logical_bytes": 10**9}, database="db")
    assert list(limits.values()) == [2 << 20, 10**9, 3600, False]
    cluster.run("database", "branch", "child", "--from=db")
    assert api.call("GET", f"{DATABASE}/limits", database="child") == limits

    lease = {"lsn": cluster.show_database("db")["commit_lsn"], "duration_seconds": 3601}
    reply = api.send("POST", "/v1/databases/db/leases", json.dumps(lease))
    assert reply.status == 409 and "max_lease_seconds=3600" in reply.text
    cluster.run("database", "set-limits", "db", "--lease-duration=0")
    api.call("POST", f"{DATABASE}/leases", lease, database="db")
