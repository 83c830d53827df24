"""A compute has the settings of its source, as far as they are usable."""

import pytest

from tests.support import postgres
from tests.support.open_bugs import check_promise


def move_source_in(cluster, source):
    cluster.run("database", "create", "db", "--shards=2", f"--source={source.conninfo}")
    source.stop()
    cluster.run("wal", "append", "db", f"--wal-directory={source.wal_directory}")


@pytest.mark.parametrize(
    "has_inactive_file",
    [False, True],
)
def test_first_compute_does_not_run_with_an_inactive_configuration(
    cluster, start_server, start_compute, scratch_directory, has_inactive_file
):
    source = start_server({"timezone": "UTC"})
    source.stop()
    default_path = source.data_directory / "postgresql.conf"
    active_path = scratch_directory / "postgresql.conf"
    active_path.write_text(default_path.read_text() + "timezone = 'Asia/Tokyo'\n")
    if not has_inactive_file:
        default_path.unlink()
    source.start(f"--config_file={active_path}")
    move_source_in(cluster, source)
    try:
        compute = start_compute(source.get_move_in_option())
    except RuntimeError as error:
        assert "-c config_file=FILE" in str(error)  # noqa: PT017
        return
    [(timezone,)] = compute.run_sql("SHOW timezone")
    check_promise(timezone == "Asia/Tokyo", f"the compute has timezone={timezone}")


def test_restore_has_the_file_that_config_file_includes(cluster, start_server, scratch_directory):
    source = start_server({"timezone": "Asia/Tokyo"})
    source.stop()
    path = scratch_directory / "main.conf"
    path.write_text(f"include '{source.data_directory}/postgresql.conf'\n")
    source.start(f"--config_file={path}")
    move_source_in(cluster, source)
    output_directory = scratch_directory / "restored"
    cluster.run("restore", "db", f"--output-directory={output_directory}")
    postgres.grant_to_server_user(output_directory)
    with postgres.PostgresServer(output_directory) as restored:
        restored.start()
        assert restored.run_sql("SHOW timezone") == "Asia/Tokyo"


@pytest.mark.parametrize(
    "action",
    ["RESET work_mem", "RESET ALL"],
)
def test_ssl_stays_off_without_its_certificate(cluster, start_server, start_compute, action):
    source = start_server()
    source.add_settings({"ssl": "on"})  # Without a reload, the source needs no certificate.
    move_source_in(cluster, source)
    start_compute(source.get_move_in_option()).run_sql(f"ALTER SYSTEM {action}")
    try:
        successor = start_compute()
    except RuntimeError as error:
        check_promise("could not load server certificate" not in str(error), str(error))
        raise
    assert successor.run_sql("SHOW ssl") == [("off",)]


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_reset_enables_ssl_unless_the_import_has_omitted_its_files(
    cluster, start_server, scratch_directory, is_in_backup
):
    source = start_server()
    path = (source.data_directory if is_in_backup else scratch_directory) / "site.pem"
    path.touch()
    postgres.grant_to_server_user(path)
    source.add_settings({"ssl": "on", "ssl_cert_file": path, "ssl_key_file": path})
    source.run_sql("ALTER SYSTEM SET ssl = off")
    move_source_in(cluster, source)
    directory = scratch_directory / "restored"
    cluster.run("restore", "db", f"--output-directory={directory}")
    postgres.grant_to_server_user(directory)
    with postgres.PostgresServer(directory) as restored:
        restored.start()
        restored.run_sql("ALTER SYSTEM RESET ssl")
    value = postgres.run_program("postgres", "-D", directory, "-C", "ssl")[0]
    assert value.strip() == ("off" if is_in_backup else "on")
