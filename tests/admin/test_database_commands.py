"""The deletion of a database with a live writer, and changes of retention and leases."""

import time

from tests.support.cluster import wait_until

DATABASE = "/v1/databases/{database}"


def test_deletion_is_refused_while_a_writer_appends(cluster, api, write_workload):
    def get_commit_lsn():
        return api.request("GET", DATABASE, database="shop").parse_json().get("commit_lsn", "0/0")

    cluster.start_command("bench", "--workload", write_workload(duration_seconds=600))
    wait_until(lambda: get_commit_lsn() != "0/0", "the writer has appended")
    assert api.request("DELETE", DATABASE, database="shop").status == 409

    # The connection that opened the writer ends with the leader.
    cluster.kill_node(cluster.show_database("shop")["log"]["leader"])
    lsn = cluster.show_database("shop")["commit_lsn"]
    wait_until(lambda: get_commit_lsn() not in (lsn, "0/0"), "the writer has reconnected")
    result = cluster.run("database", "delete", "shop", check=False)
    assert result.returncode == 1 and b"has a live writer" in result.stderr
    api.call("DELETE", DATABASE, database="shop", force="true")
    assert api.request("GET", DATABASE, database="shop").status == 404


def test_deletion_without_a_log_quorum_must_be_forced(cluster, api):
    cluster.run("database", "create", "db", "--shards=1")
    cluster.kill_node("log-1", "log-2", "log-3")
    assert "forced deletion" in api.request("DELETE", DATABASE, database="db").text
    cluster.run("database", "delete", "db", "--force")
    assert cluster.run_json("database", "list")["databases"] == []


def test_shorter_retention_takes_effect_when_the_lease_is_released(cluster, load_database):
    def get_retention():
        return cluster.run_json("database", "retention", "db")

    commit_lsn = load_database(cluster)
    for lsn in (commit_lsn, "0/1"):
        cluster.run("database", "lease", "db", f"--lsn={lsn}", "--duration=3600")
    result = cluster.run("database", "set-retention", "db", f"--retention={2**40}", check=False)
    assert b"is above" in result.stderr and get_retention()["retention_seconds"] == 86400

    cluster.run("database", "set-retention", "db", "--retention=1")
    time.sleep(3)  # Three retention windows.
    retention = get_retention()
    assert (retention["retention_seconds"], retention["retention_lsn"]) == (1, "0/0")
    assert [lease["lsn"] for lease in retention["leases"]] == ["0/1", commit_lsn]

    output = cluster.run("database", "release-lease", "db", "--lsn=0/1").stdout.decode()
    assert output.count("lease of") == 1 and f"lease of LSN {commit_lsn} until" in output
    wait_until(lambda: get_retention()["retention_lsn"] == commit_lsn, "retention has advanced")


def test_release_of_an_absent_lease_fails(cluster):
    cluster.run("database", "create", "db", "--shards=1")
    cluster.run("database", "lease", "db", "--lsn=0/8", "--duration=3600")
    release = ("database", "release-lease", "db")
    for options in (["--lsn=0/10"], ["--lsn=0/8", "--holder=other"]):
        result = cluster.run(*release, *options, check=False)
        assert (result.returncode, b"not found" in result.stderr) == (1, True)
    assert cluster.run_json(*release, "--lsn=0/8")["leases"] == []
    assert b"not found" in cluster.run(*release, "--lsn=0/8", check=False).stderr


def test_deletion_names_no_slot_of_a_later_name(cluster):
    cluster.run("database", "create", "copy", "--shards=1")
    cluster.run("database", "rename", "copy", "shop")
    advice = cluster.run("database", "delete", "shop").stdout.decode()
    assert "name at its import" in advice and "pagestore_shop" not in advice
