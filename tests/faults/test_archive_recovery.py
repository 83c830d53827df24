"""`metadata recover --from-archive` with imports, findings, new nodes and interruptions."""

import contextlib
import re
import shutil

import pytest

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_archived_database,
    erase_all_disks,
    get_archive_lsn,
    make_recovery_arguments,
    open_client,
    read_command_lines,
    recover_from_archive,
    run_process,
)
from tests.faults.test_quarantine import (
    VERIFIER_HOOK,
    create_database,
    source,
    wait_for_stored_failure,
)
from tests.faults.test_recovery_outcomes import archive_logs
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import WalGenerator, count_wrong_pages

__all__ = ["create_database", "source"]

# More than one archive object.
EMIT_MESSAGES = """SELECT count(pg_logical_emit_message(true, '', body))
    FROM generate_series(1, 40),
    (SELECT string_agg(sha512(int4send(g)), '') body FROM generate_series(1, 8192) g) random"""


def test_import_with_released_log_equals_stock_recovery(start_cluster, source):
    cluster = start_cluster(*SMALL_CLUSTER, FAST_RETENTION_OPTION)
    source.run_sql("CREATE TABLE item AS SELECT g id, md5(g::text) FROM generate_series(1, 9000) g")
    database = OracleDatabase(cluster, "db", Recording.start(source))
    database.create(shard_count=2, stripe_size=4, keeps_history=False)
    source.run_sql(f"CREATE INDEX ON item (id); {EMIT_MESSAGES}")
    database.append(source.mark_lsn())
    database.wait_for_retention()
    pattern = f"objects/databases/*/log/*/{1:016x}-*"
    wait_until(lambda: not list(cluster.directory.glob(pattern)), "entry 1 is released")
    database.run_command("database", "set-retention", "--retention=7200")
    source.run_sql("DELETE FROM item WHERE id % 3 = 0 OR id > 7000; VACUUM item")
    database.append(source.mark_lsn())
    database.split_shard()
    source.run_sql("CREATE DATABASE copied STRATEGY file_copy; UPDATE item SET id = -id")
    min_lsn = source.mark_lsn()
    source.run_sql(EMIT_MESSAGES)
    database.append(source.mark_lsn())
    wait_until(lambda: get_archive_lsn(cluster, "db") > min_lsn, "the update is archived")

    archive_lsn = parse_lsn(recover_from_archive(cluster)["db"]["archive_lsn"])
    assert archive_lsn > min_lsn
    database.restart_cluster()
    database.compare_with_recovery(archive_lsn)
    source.run_sql("UPDATE item SET id = -id; VACUUM item")
    end_lsn = source.mark_lsn()
    database.append(end_lsn)
    database.compare_with_recovery(end_lsn)


def test_empty_database_accepts_appends_and_survives_the_loss_of_etcd(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=2")
    assert recover_from_archive(cluster)["db"]["archive_lsn"] == "0/0"
    wal = WalGenerator()
    append_pages(cluster, "db", wal)
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)


def test_partly_archived_import_is_reported_and_serves_nothing(start_cluster, source, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    source.run_sql("CREATE TABLE item AS SELECT sha512(int4send(generate_series(1, 300000)))")
    database = OracleDatabase(cluster, "db", Recording.start(source))
    database.create(shard_count=2, stripe_size=4, keeps_history=True)
    pattern = f"objects/databases/*/log/*/{1:016x}-{'?' * 33}"
    first_path = wait_until(lambda: list(cluster.directory.glob(pattern)), "an archive")[0]
    cluster.kill_all_nodes()
    for path in set(first_path.parent.iterdir()) - {first_path}:
        path.unlink()
    report = recover_from_archive(cluster, expected_status=1)
    assert list(report) == ["db"] and "import" in report["db"]["warning"]


def test_import_without_its_wal_is_reported_and_can_be_completed(start_cluster, source):
    cluster = start_cluster(*SMALL_CLUSTER)
    database = OracleDatabase(cluster, "db", Recording.start(source))
    source.mark_lsn()
    database.create(shard_count=2, stripe_size=4, keeps_history=True)
    archive_logs(cluster, "db")
    assert "before the consistency point" in recover_from_archive(cluster)["db"]["warning"]
    cluster.run("wal", "append", "db", *source.get_wal_options())
    wait_until(lambda: cluster.show_database("db")["validation"]["state"] == "valid", "it is valid")


def test_unvalidated_import_is_validated_afterwards(start_cluster, source):
    cluster = start_cluster(*SMALL_CLUSTER, has_hooks=True)
    database = OracleDatabase(cluster, "db", Recording.start(source))
    source.run_sql(EMIT_MESSAGES)
    source.mark_lsn()
    with cluster.hold_at_hook("hold.validation"):
        database.create(shard_count=2, stripe_size=4, keeps_history=True)
        command = cluster.start_command(
            "wal", "append", "db", f"--wal-directory={source.wal_directory}"
        )
        min_lsn = database.recording.get_consistent_lsn()
        wait_until(lambda: get_archive_lsn(cluster, "db") > min_lsn, "the backup is archived")
        command.kill()
        assert cluster.show_database("db")["validation"]["state"] == "pending"
        cluster.kill_all_nodes()
    database.compare_with_recovery(parse_lsn(recover_from_archive(cluster)["db"]["archive_lsn"]))


@pytest.mark.parametrize("location", ["archive", "manifest", "child"])
def test_finding_survives(create_database, source, location):
    database = create_database(holds_verifier=True)
    cluster = database.cluster
    cluster.deactivate_hook(VERIFIER_HOOK)

    def archive_log():
        lsn = parse_lsn(cluster.show_database("db")["commit_lsn"])
        source.run_sql(EMIT_MESSAGES)
        database.append_wal()
        wait_until(lambda: get_archive_lsn(cluster, "db") > lsn, "the log is archived")

    altered_lsn = database.append_altered_record()
    archive_log()
    if location == "child":
        cluster.run("shard", "split", "db", "--shard=1")
    database.read_page_state(database.append_evidence())
    database.wait_for_quarantine(altered_lsn)
    if location == "archive":
        archive_log()
    else:
        wait_for_stored_failure(cluster, "*")
    cluster.activate_hook(VERIFIER_HOOK)  # The failure must not be found a second time.
    for _ in range(2):
        database.set_database_id(recover_from_archive(cluster)["db"]["id"])
        assert database.read_page_state(altered_lsn) == "quarantined"


def save_directories(cluster, directories, output_directory):
    """Returns a function that kills all nodes, and reverts the directories."""

    def restore_directories():
        cluster.kill_all_nodes()
        for index, directory in enumerate(directories):
            shutil.rmtree(directory)
            shutil.copytree(output_directory / str(index), directory)

    names = [node.name for node in cluster.list_nodes()]
    cluster.pause_node(*names)
    for index, directory in enumerate(directories):
        shutil.copytree(directory, output_directory / str(index))
    cluster.resume_node(*names)
    return restore_directories


def test_finding_of_a_relative_survives(create_database, source, tmp_path):
    def read_page(name):
        options = [f"--relation={database.relation}", "--block=0"]
        return cluster.run("page", "get", name, *options, check=False)

    database = create_database(holds_verifier=True)
    cluster = database.cluster
    cluster.deactivate_hook(VERIFIER_HOOK)
    database.append_wal()
    cluster.run("database", "branch", "earlier", "--from=db")
    altered_lsn = database.append_altered_record()
    child_id = cluster.run_json("database", "branch", "child", "--from=db")["id"]
    child_directories = [
        cluster.directory / f"objects/{prefix}databases/{child_id}" for prefix in ("", "metadata/")
    ]
    restore_child = save_directories(cluster, child_directories, tmp_path)
    source.run_sql(EMIT_MESSAGES)
    database.append_wal()
    wait_until(lambda: get_archive_lsn(cluster, "db") > parse_lsn(altered_lsn), "it is archived")
    database.read_page_state(database.append_evidence())
    database.wait_for_quarantine(altered_lsn)
    wait_for_stored_failure(cluster, "*")
    cluster.activate_hook(VERIFIER_HOOK)
    restore_child()  # As if it had published nothing since.
    recover_from_archive(cluster)
    assert b"evidence=" in read_page("child").stderr
    assert read_page("earlier").returncode == 0


def test_objects_from_before_a_revert_of_all_disks_are_not_adopted(start_cluster, tmp_path):
    def append_history(wal, chunk_count, page_count):
        with open_client(cluster) as client:
            writer = client.open_database("db").open_writer()
            for _ in range(chunk_count):
                writer.append(wal.make_chunk(page_count))

    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    archive_directory = cluster.directory / "objects/databases/1/log"
    # A later backup of the metadata would reveal the revert, but need not exist.
    directories = [cluster.directory / name for name in ("data", "objects/metadata")]
    revert_cluster = save_directories(cluster, directories, tmp_path)
    append_history(WalGenerator(2), chunk_count=48, page_count=100)
    wait_until(lambda: len(list(archive_directory.glob("*/0*"))) >= 2, "the log is archived")
    revert_cluster()
    abandoned_paths = set(archive_directory.glob("*/0*"))

    cluster.start()
    append_history(WalGenerator(3), chunk_count=12, page_count=200)
    wait_until(lambda: set(archive_directory.glob("*/0*")) - abandoned_paths, "it is archived")
    erase_all_disks(cluster)
    result = cluster.run("metadata", "recover", "--from-archive", check=False)
    assert result.returncode == 1 and b"different histories" in result.stderr, result


def test_interrupted_recovery_is_repeated_on_nodes_with_other_names(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    expected = {name: create_archived_database(cluster, name) for name in ("first", "second")}
    command_lines = read_command_lines(cluster)
    erase_all_disks(cluster)
    cluster.start_node("etcd-1")
    lost_option = "--lost=log-1,log-2,log-3,shard-1,shard-2"
    arguments = [*make_recovery_arguments(cluster), "--from-archive", lost_option]
    command = cluster.start_command(*arguments)
    assert any("etcd is ready" in line for line in command.stderr)
    directory = cluster.directory / "objects/databases"
    former_paths = set(directory.iterdir())
    with contextlib.ExitStack() as stack:
        for line in command_lines.values():
            stack.enter_context(run_process([re.sub("^--name=", "--name=new-", a) for a in line]))
        while set(directory.iterdir()) == former_paths:
            assert command.poll() is None, command.stderr.read()
        command.kill()
        report = {entry["name"]: entry for entry in cluster.run_json(*arguments)["databases"]}
        assert len(report) == 4
        stored_ids = {int(path.parents[2].name) for path in directory.glob("*/log/*/" + "?" * 50)}
        assert stored_ids == {entry["id"] for entry in report.values()}
        assert cluster.run(*arguments, check=False).returncode == 1
        with open_client(cluster) as client:
            for name, (pages, lsn) in expected.items():
                assert count_wrong_pages(client.open_database(name), pages, lsn) == 0
        for name in expected:
            cluster.run("scrub", name)
        for name in report.keys() - expected.keys():
            cluster.run("database", "delete", name, "--force")
        for name in expected:
            cluster.run("shard", "split", name, "--shard=1")
            cluster.verify_database(name)
