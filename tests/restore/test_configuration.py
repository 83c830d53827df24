"""The configuration of a restored server starts it, and refers to no file of the source."""

import pytest

from tests.oracle.recording import Recording
from tests.restore.restoring import restore_to_lsn
from tests.support import postgres


@pytest.fixture
def restore_after(create_database, scratch_directory):
    """Returns a function that takes a backup, runs a script, and restores the state after it."""

    def restore(server, script):
        database = create_database(Recording.start(server), shard_count=1, stripe_size=2048)
        server.run_sql(script)
        lsn = server.mark_lsn()
        database.append()
        return restore_to_lsn(database, lsn, scratch_directory / "restored")

    return restore


@pytest.mark.parametrize(
    ("directive", "included_path"),
    [
        ("include '{parent}/site.conf'", "../site.conf"),
        ("Include_If_Exists='../site.conf' # Comment", "../site.conf"),
        ("include_dir '{parent}/site.d'", "../site.d/1.conf"),
        ("include 'nested/it''s.inc'", "nested/it's.inc"),
    ],
)
def test_included_data_directory_is_not_used(
    start_server, restore_after, scratch_directory, directive, included_path
):
    server = start_server()
    path = server.data_directory / included_path
    path.parent.mkdir(exist_ok=True)
    value = f"'{server.data_directory}'"
    path.write_text(f"data_directory = {value}\r\n Data_Directory {value}\nwork_mem = 7MB\n")
    with (server.data_directory / "postgresql.conf").open("a") as file:
        file.write(directive.format(parent=scratch_directory) + "\n")
    with restore_after(server, "CREATE TABLE orders AS SELECT 1") as restored:
        server.run_sql("INSERT INTO orders VALUES (2)")
        server.stop()
        restored.start()
        assert restored.run_sql("SHOW data_directory") == str(restored.data_directory)
        assert restored.run_sql("SELECT count(*) FROM orders; TRUNCATE orders") == "1"
        assert restored.run_sql("SHOW work_mem") == ("4MB" if ".." in included_path else "7MB")
    server.start()
    assert server.run_sql("SELECT count(*) FROM orders") == "2"


def test_other_files_of_the_source_are_not_used(start_server, restore_after):
    server = start_server()
    names = {
        "hba_file": "pg_hba.conf",
        "ident_file": "pg_ident.conf",
        "external_pid_file": "external.pid",
        "log_directory": "log",
    }
    server.add_settings({name: server.data_directory / path for name, path in names.items()})
    with restore_after(server, "") as restored:
        restored.start()
        for name in names:
            assert str(server.data_directory) not in restored.run_sql(f"SHOW {name}")


@pytest.mark.parametrize(("segment_size_mib", "origin_count"), [(64, 0), (16, 11)])
def test_generated_configuration_starts(
    start_server, restore_after, scratch_directory, segment_size_mib, origin_count
):
    has_origin_setting = postgres.get_major_version() >= 18
    limit_name = "max_active_replication_origins" if has_origin_setting else "max_replication_slots"
    server = start_server({limit_name: 20}, [f"--wal-segsize={segment_size_mib}"])
    server.stop()
    (server.data_directory / "postgresql.conf").rename(scratch_directory / "external.conf")
    server.start(f"--config_file={scratch_directory}/external.conf")
    script = "".join(
        f"""SELECT pg_replication_origin_create('origin_{index}');
        SELECT pg_replication_origin_advance('origin_{index}', '0/100');"""
        for index in range(origin_count)
    )
    with restore_after(server, script) as restored:
        restored.start("--listen_addresses=")


def test_settings_of_the_command_line_are_restored(start_server, restore_after):
    server = start_server({"max_prepared_transactions": 0})
    server.stop()
    server.start("--track_commit_timestamp=on", "--max_prepared_transactions=5")
    script = """CREATE TABLE orders AS SELECT 1;
        BEGIN; INSERT INTO orders VALUES (2); PREPARE TRANSACTION 'order_2'"""
    with restore_after(server, script) as restored:
        restored.start()
        assert restored.run_sql("SELECT count(pg_xact_commit_timestamp(xmin)) FROM orders") == "1"
        assert restored.run_sql("SELECT gid FROM pg_prepared_xacts") == "order_2"
        assert (
            "max_connections" not in (restored.data_directory / "postgresql.auto.conf").read_text()
        )
