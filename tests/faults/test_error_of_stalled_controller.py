"""The error of a command that the active controller has not completed should name that one."""

from tests.support.open_bugs import check_promise, open_bug


@open_bug("bug-error-names-standby")
def test_timeout_names_the_active_controller(start_small_cluster):
    cluster = start_small_cluster(shard_server_count=1)
    cluster.run("database", "create", "db", "--shards=1")
    cluster.kill_node("controller-1")
    assert cluster.find_active_controller() == "controller-2"
    cluster.start_node("controller-1")

    with cluster.hold_at_hook("hold.deletion.prepared"):  # Stands for a silent object store.
        deletion = cluster.start_command("database", "delete", "db")
        cluster.wait_for_hook("hold.deletion.prepared")
        message = deletion.communicate()[1]
    assert deletion.returncode == 1
    check_promise(cluster.get_node("controller-2").address in message, message)
