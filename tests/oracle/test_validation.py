"""The controller validates an import once, whoever appends its WAL and whatever crashes."""

import shlex
import shutil

import pytest
from pagestore import PagestoreError, Relation, cut_wal_chunks

from tests.oracle.sources import DATABASE_NAME, insert_note
from tests.oracle.test_incomplete_backups import CREATE_TABLESPACE
from tests.oracle.test_reads_of_missing_tablespace import import_standby_backup
from tests.oracle.test_tablespace_without_version_directory import take_manual_backup
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import make_key

pytestmark = pytest.mark.expects_events("database_not_readable")

PG_CLASS_KEY = make_key(0, Relation(1663, 5, 1259))
TAR_OPTIONS = ("--format=tar", "--wal-method=none")
CREATE_DATABASE = f"{CREATE_TABLESPACE} CREATE DATABASE moved OID 50000 TABLESPACE embedded;"
HIDE_TABLESPACE = """ALTER DATABASE moved SET TABLESPACE pg_default;
    DROP TABLE item; DROP TABLESPACE embedded;"""


@pytest.fixture
def cluster(start_cluster):
    options = ["--controllers=1", "--shard-servers=2", "--workers=1"]
    return start_cluster(*options, "--controller-options=collection-interval=1", has_hooks=True)


def get_validation(sources):
    return sources.cluster.show_database(DATABASE_NAME)["validation"]


def read_restore_refusal(sources):
    options = [f"--lsn={sources.get_commit_lsn()}", f"--output-directory={sources.make_path()}"]
    return sources.read_refusal("restore", *options)


def append_with_library(database, server):
    """Returns the LSN after a new commit. Unlike `wal append`, it awaits no validation."""
    server.run_sql("INSERT INTO event VALUES ('library')")
    lsn = parse_lsn(server.run_sql("SELECT pg_logical_emit_message(true, '', '')"))
    writer = database.open_writer()
    start_lsn, segment_size = writer.initial_cursor.end_lsn, writer.initial_cursor.segment_size
    numbers = range(start_lsn // segment_size, (lsn - 1) // segment_size + 1)
    content = b"".join((server.wal_directory / f"{1:08X}{n:016X}").read_bytes() for n in numbers)
    content = content[start_lsn % segment_size :][: lsn - start_lsn]
    for chunk in cut_wal_chunks(content, start_lsn, segment_size, timeline=1, end_lsn=lsn):
        writer.append(chunk)
    return lsn


def test_create_prints_the_command_that_makes_the_database_readable(sources):
    option = f"--from-base-backup={sources.take_backup(sources.start_primary())}"
    output = sources.run_command("database create", "--shards=2", option).stdout.decode()
    assert "not readable" in output and get_validation(sources)["state"] == "pending"
    sources.cluster.run(*shlex.split(output.partition("Next: pagestore ")[2].splitlines()[0]))
    lsn = sources.cluster.show_database(DATABASE_NAME)["consistent_lsn"]
    assert get_validation(sources) == {"state": "valid", "first_readable_lsn": lsn, "error": None}
    assert sources.query_restore("SELECT count(*) FROM event", lsn) == "0"


@pytest.mark.parametrize("is_within_backup", [False, True])
def test_drop_of_the_missing_tablespace_does_not_hide_the_loss(
    sources, create_client, is_within_backup
):
    primary = sources.start_primary()
    primary.run_sql(CREATE_DATABASE)
    if is_within_backup:  # Builds the files of a tar backup, whose pause would block the move.
        backup = sources.make_path()
        copy_script = f"""ALTER TABLESPACE embedded SET (seq_page_cost = 2); CHECKPOINT;
            \\! cp -R {primary.data_directory} {backup}
            \\! rm -r {backup}/pg_tblspc/* {backup}/pg_wal
            {HIDE_TABLESPACE}"""
        take_manual_backup(primary, backup, copy_script)
    else:
        standby = sources.start_standby(sources.take_backup(primary), primary)
        backup = sources.take_backup(standby, *TAR_OPTIONS)
        primary.run_sql(HIDE_TABLESPACE)
    sources.import_backup(backup)
    append_with_library(create_client(sources.cluster).open_database(DATABASE_NAME), primary)
    assert ('"moved"' if is_within_backup else '"embedded"') in read_restore_refusal(sources)
    assert "must be imported again" in sources.read_refusal("database accept")
    assert (
        sources.cluster.read_metrics("controller-1")["pagestore_controller_unreadable_databases"]
        == 1
    )


@pytest.mark.parametrize(("pattern", "name"), [("pg_tblspc/*", "linked"), ("base/50001", "other")])
def test_plain_backup_without_a_manifest_needs_every_tablespace_and_database(
    sources, create_client, pattern, name
):
    primary, directory = sources.start_primary(), sources.create_directory()
    primary.run_sql(
        f"""CREATE TABLESPACE linked LOCATION '{directory}';
        CREATE DATABASE moved TABLESPACE linked; CREATE DATABASE other OID 50001;"""
    )
    backup = sources.take_backup(primary, "--no-manifest", f"-T{directory}={sources.make_path()}")
    (path,) = backup.glob(pattern)
    shutil.move(path, sources.make_path())
    primary.run_sql("ALTER DATABASE moved SET TABLESPACE pg_default; DROP TABLESPACE linked")
    sources.import_backup(backup)
    append_with_library(create_client(sources.cluster).open_database(DATABASE_NAME), primary)
    assert f'"{name}"' in read_restore_refusal(sources)
    assert get_validation(sources)["state"] == "refused"


def test_tar_backup_may_have_moved_dropped_and_invalid_databases(sources):
    primary = sources.start_primary()
    primary.run_sql(
        f"""CREATE TABLESPACE linked LOCATION '{sources.create_directory()}';
        CREATE DATABASE moved; ALTER DATABASE moved SET TABLESPACE linked;
        CREATE DATABASE dropped; DROP DATABASE dropped;
        CREATE DATABASE invalid OID 50000; CHECKPOINT;
        UPDATE pg_database SET datconnlimit = -2 WHERE oid = 50000;
        \\! rm -r {primary.data_directory}/base/50000"""
    )
    sources.import_backup(sources.take_backup(primary, *TAR_OPTIONS))
    insert_note(primary, "first")
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "first"


def test_crash_after_the_append_of_a_library_writer_needs_no_command(sources, create_client):
    primary, cluster = sources.start_primary(), sources.cluster
    sources.import_backup(sources.take_backup(primary, *TAR_OPTIONS))
    cluster.activate_hook("hold.validation")
    database = create_client(cluster).open_database(DATABASE_NAME)
    cluster.wait_for_hook("hold.validation")
    lsn = append_with_library(database, primary)
    with pytest.raises(PagestoreError):
        create_client(cluster, 3).open_database(DATABASE_NAME).get_page(PG_CLASS_KEY, lsn)
    assert get_validation(sources)["state"] == "pending"
    cluster.kill_all_nodes()
    cluster.deactivate_hook("hold.validation")
    cluster.start()
    assert (
        create_client(cluster).open_database(DATABASE_NAME).get_page(PG_CLASS_KEY, lsn).is_present
    )


def test_retention_waits_for_the_validation(sources, create_client):
    def get_retention_lsn(name):
        return parse_lsn(cluster.show_database(name)["retention_lsn"])

    def append_to_new_database(name):
        cluster.run("database", "create", name, "--shards=1", "--retention=0", backup_option)
        return append_with_library(create_client(cluster).open_database(name), primary)

    primary, cluster = sources.start_primary(), sources.cluster
    backup_option = f"--from-base-backup={sources.take_backup(primary, *TAR_OPTIONS)}"
    append_to_new_database("validated")
    wait_until(lambda: get_retention_lsn("validated") > 0, "retention advances")
    validated = create_client(cluster).open_database("validated")
    assert validated.get_page(PG_CLASS_KEY, validated.get_commit_lsn()).is_present
    cluster.activate_hook("hold.validation")
    lsn = append_to_new_database(DATABASE_NAME)
    later_lsn = append_with_library(validated, primary)
    wait_until(lambda: get_retention_lsn("validated") == later_lsn, "retention advances again")
    consistent_lsn = parse_lsn(cluster.show_database(DATABASE_NAME)["consistent_lsn"])
    assert get_retention_lsn(DATABASE_NAME) < consistent_lsn
    cluster.deactivate_hook("hold.validation")
    wait_until(lambda: get_retention_lsn(DATABASE_NAME) == lsn, "retention follows the validation")


def test_export_during_the_validation_writes_the_stored_files(sources):
    primary, cluster = sources.start_primary(), sources.cluster
    primary.run_sql(CREATE_TABLESPACE)
    directory = sources.make_path()
    with cluster.hold_at_hook("hold.validation"):
        import_standby_backup(sources, primary)
        lsn = insert_note(primary, "first")
        sources.wait_for_log(sources.start_follower(primary), lsn)
        options = [f"--lsn={lsn}", f"--output-directory={directory}"]
        export = cluster.start_command("export", DATABASE_NAME, *options)
        wait_until(
            lambda: cluster.run_json("database", "retention", DATABASE_NAME)["leases"],
            "the export has opened the database",
        )
    assert "has failed its validation" in "".join(export.communicate())
    assert (directory / "base/5/1259").stat().st_size > 0
