"""`restore --time` while the log has no leader, and so cannot confirm its end."""

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.cluster import wait_until


def test_replayed_lsn_is_not_reported_as_the_end_of_the_log(
    start_server, start_cluster, scratch_directory
):
    server = start_server()
    size_options = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"]
    cluster = start_cluster(*size_options, "--shard-server-options=idle-timeout=0.2")
    database = OracleDatabase(cluster, "db", Recording.start(server))
    database.create(2, 2048, keeps_history=True)
    server.run_sql("CREATE TABLE orders (id int)")
    database.append()
    database.verify(database.get_commit_lsn())
    wait_until(lambda: cluster.sum_metric("pagestore_shard_open_replicas") == 0, "shards close")

    target_time = server.run_sql("INSERT INTO orders VALUES (1); SELECT clock_timestamp()")
    server.run_sql("INSERT INTO orders VALUES (2)")
    database.append()
    leader_name = cluster.show_database("db")["log"]["leader"]
    cluster.kill_node("controller-1", leader_name)

    # Only a leader can tell that no commit follows this time.
    later_time = server.run_sql("SELECT clock_timestamp()")
    command = ["restore", "db", f"--output-directory={scratch_directory}/restored"]
    errors = cluster.run(*command, f"--time={later_time}", check=False).stderr.decode()
    assert "unavailable: the log has no leader" in errors and "the whole log" not in errors
    cluster.start()
    cluster.run(*command, f"--time={target_time}")
