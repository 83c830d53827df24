"""A follower and a slot stay with their database when another one takes its name."""

import pytest

from tests.oracle.sources import (
    DATABASE_NAME,
    get_flush_lsn,
    insert_note,
    promote_server,
    read_failure,
    wait_for_replay,
    wait_for_result,
)
from tests.support.cluster import wait_until
from tests.support.follower import FollowerService

SLOT_QUERY = "SELECT restart_lsn FROM pg_replication_slots"


def replace_by_earlier_branch(sources, primary, follower):
    """Returns the LSN of the branch, which lacks a note that the slot has passed."""
    lsn = insert_note(primary, "kept")
    end_lsn = insert_note(primary, "undone")
    sources.wait_for_log(follower, end_lsn)
    wait_for_result(primary, f"SELECT ({SLOT_QUERY}) >= '{end_lsn}'", "t")
    sources.cluster.run("database", "branch", "new", f"--from={DATABASE_NAME}", f"--lsn={lsn}")
    sources.cluster.run("database", "rename", DATABASE_NAME, "old")
    sources.cluster.run("database", "rename", "new", DATABASE_NAME)
    return sources.get_commit_lsn()


def test_service_does_not_move_from_a_deleted_database_to_its_branch(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    service = FollowerService(
        sources.cluster, [{"name": DATABASE_NAME, "source": primary.conninfo}]
    )
    branch_lsn = replace_by_earlier_branch(sources, primary, service.process)
    sources.cluster.run("database", "delete", "old", "--force")
    insert_note(primary, "later")
    service.wait_for_failure(DATABASE_NAME)
    # The slot alone must not be what protects the branch.
    wait_for_result(primary, "SELECT active FROM pg_replication_slots", "f")
    primary.run_sql(f"SELECT pg_drop_replication_slot('pagestore_{DATABASE_NAME}')")

    def has_failed_repeatedly():
        assert sources.get_commit_lsn() == branch_lsn
        return service.read_metric("failures_total", DATABASE_NAME) >= 4

    wait_until(has_failed_repeatedly, "the follower has restarted three times")


def test_new_follower_of_a_branch_refuses_the_slot_of_the_parent(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        branch_lsn = replace_by_earlier_branch(sources, primary, follower)
        follower.terminate()
    id_option = f"--database-id={sources.cluster.show_database(DATABASE_NAME)['id']}"
    errors = read_failure(sources.start_follower(primary, id_option))
    assert "belongs to another database" in errors
    assert "pg_drop_replication_slot" not in errors
    assert sources.get_commit_lsn() == branch_lsn
    follower = sources.start_follower(primary, id_option, "--slot=branch")
    sources.wait_for_log(follower, insert_note(primary, "later"))


def replace_by_branch_and_drop_slot(sources, primary):
    """Returns the LSN of the branch. No follower runs afterwards."""
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        branch_lsn = replace_by_earlier_branch(sources, primary, follower)
        follower.terminate()
    wait_for_result(primary, "SELECT active FROM pg_replication_slots", "f")
    primary.run_sql(f"SELECT pg_drop_replication_slot('pagestore_{DATABASE_NAME}')")
    return branch_lsn


def test_restarted_service_needs_the_id_of_a_branch(sources):
    primary = sources.start_primary()
    branch_lsn = replace_by_branch_and_drop_slot(sources, primary)
    table = {"name": DATABASE_NAME, "source": primary.conninfo}
    service = FollowerService(sources.cluster, [table])

    def has_failed():
        assert sources.get_commit_lsn() == branch_lsn
        return service.read_metric("failures_total", DATABASE_NAME)

    wait_until(has_failed, "the follower refuses the branch")
    assert not primary.run_sql(SLOT_QUERY)
    database_id = sources.cluster.show_database(DATABASE_NAME)["id"]
    service.reload([{**table, "database-id": database_id}])
    sources.wait_for_log(service.process, insert_note(primary, "later"))


def check_commands_need_the_id(sources, primary):
    branch_lsn = sources.get_commit_lsn()
    database_id = sources.cluster.show_database(DATABASE_NAME)["id"]
    options = [f"--wal-directory={primary.wal_directory}", f"--until-lsn={get_flush_lsn(primary)}"]
    assert f"--database-id {database_id}" in sources.read_refusal("wal append", *options)
    for slot_options in ([], ["--no-slot"], ["--slot=new"]):
        errors = read_failure(sources.start_follower(primary, *slot_options))
        assert f"--database-id {database_id}" in errors
    assert sources.get_commit_lsn() == branch_lsn
    sources.run_command("wal append", *options, f"--database-id={database_id}")
    sources.wait_for_log(sources.start_follower(primary), insert_note(primary, "later"))


@pytest.mark.parametrize("is_parent_deleted", [False, True])
def test_restarted_commands_need_the_id_of_a_renamed_branch(sources, is_parent_deleted):
    primary = sources.start_primary()
    replace_by_branch_and_drop_slot(sources, primary)
    if is_parent_deleted:
        sources.cluster.run("database", "delete", "old", "--force")
    check_commands_need_the_id(sources, primary)


def test_commands_need_the_id_of_a_branch_with_the_former_name_of_a_recovered_parent(sources):
    cluster = sources.cluster
    primary = sources.start_primary()
    sources.import_server(primary)
    lsn = insert_note(primary, "kept")
    sources.append_wal(primary.wal_directory, f"--until-lsn={insert_note(primary, 'undone')}")
    cluster.run("database", "rename", DATABASE_NAME, "old")
    cluster.stop()
    cluster.run("metadata", "recover", "--force")
    cluster.start()
    cluster.run("database", "branch", DATABASE_NAME, "--from=old", f"--lsn={lsn}")
    check_commands_need_the_id(sources, primary)


def test_follower_of_a_diverged_source_needs_no_controller(sources):
    cluster = sources.cluster
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    sources.import_server(primary)
    lsn = insert_note(primary, "kept")
    wait_for_replay(standby, lsn)
    promote_server(standby)
    switch_lsn = (standby.wal_directory / "00000002.history").read_text().split()[1]
    sources.append_wal(primary.wal_directory, f"--until-lsn={insert_note(primary, 'undone')}")
    cluster.run("database", "branch", "new", f"--from={DATABASE_NAME}", f"--lsn={switch_lsn}")
    cluster.run("page", "get", "new", "--relation=1664/0/1262", "--block=0")
    lsn = insert_note(standby, "later")
    cluster.kill_node(*(node.name for node in cluster.list_nodes() if node.role == "controller"))
    follower = cluster.start_command("wal", "follow", "new", f"--source={standby.conninfo}")
    query = f"SELECT flush_lsn >= '{lsn}' FROM pg_stat_replication"
    wait_until(
        lambda: follower.poll() is not None or standby.run_sql(query) == "t", "the log has the note"
    )
    assert follower.poll() is None, follower.communicate()


@pytest.mark.parametrize("is_slot_active", [True, False])
def test_import_refuses_the_slot_of_a_renamed_database(sources, is_slot_active):
    primary = sources.start_primary()
    sources.import_server(primary)
    if is_slot_active:
        sources.wait_for_log(sources.start_follower(primary), insert_note(primary, "first"))
    sources.cluster.run("database", "rename", DATABASE_NAME, "old")
    errors = sources.read_refusal("database create", "--shards=1", f"--source={primary.conninfo}")
    assert f"already has slot=pagestore_{DATABASE_NAME}" in errors
    assert primary.run_sql(SLOT_QUERY)
    databases = sources.cluster.run_json("database", "list")["databases"]
    assert [database["name"] for database in databases] == ["old"]


def test_commands_need_the_id_of_a_branch_whose_name_the_cluster_has_never_seen(sources):
    """The cluster is in the same state once it has erased a deleted database of that name."""
    primary, cluster = sources.start_primary(), sources.cluster
    backup_option = f"--from-base-backup={sources.take_backup(primary)}"
    cluster.run("database", "create", "parent", "--shards=1", backup_option)
    options = [f"--wal-directory={primary.wal_directory}"]
    cluster.run("wal", "append", "parent", *options, f"--until-lsn={insert_note(primary, 'kept')}")
    cluster.run("database", "branch", DATABASE_NAME, "--from=parent")
    insert_note(primary, "undone")
    check_commands_need_the_id(sources, primary)
