"""The overrides in postgresql.auto.conf are those that a compute needs, and no others."""

import subprocess

import pytest

from tests.compute.test_imported_settings import move_source_in
from tests.support import postgres
from tests.support.open_bugs import check_promise, open_bug


def list_cases(mark):
    return [False, pytest.param(True, marks=mark)]


def use_external_file(source, scratch_directory, added_text, keeps_inactive_file):
    """Restarts source with an extended copy of postgresql.conf, and returns the copy's path."""
    source.stop()
    default_path, path = source.data_directory / "postgresql.conf", scratch_directory / "main.conf"
    path.write_text(default_path.read_text() + added_text)
    if not keeps_inactive_file:
        default_path.unlink()
    source.start(f"--config_file={path}")
    return path


def check_compute_starts(start_compute, error_text, *options, **settings):
    try:
        return start_compute(*options, **settings)
    except RuntimeError as error:
        check_promise(error_text not in str(error), str(error))
        raise


@pytest.mark.parametrize("has_inactive_ssl", [False, True])
def test_compute_has_the_ssl_of_its_config_file(
    cluster, start_server, start_compute, scratch_directory, has_inactive_ssl
):
    key, certificate = scratch_directory / "key.pem", scratch_directory / "certificate.pem"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=source"]
    subprocess.run([*command, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    postgres.grant_to_server_user(key)
    source = start_server()
    if has_inactive_ssl:
        source.add_settings({"ssl": "on"})
    source.add_settings({"ssl": "off"})
    text = f"ssl = on\nssl_cert_file = '{certificate}'\nssl_key_file = '{key}'\n"
    path = use_external_file(source, scratch_directory, text, keeps_inactive_file=True)
    assert source.run_sql("SHOW ssl") == "on"
    move_source_in(cluster, source)
    [(value,)] = start_compute(source.get_move_in_option(), config_file=path).run_sql("SHOW ssl")
    check_promise(value == "on", f"the compute has ssl={value}")


@pytest.mark.parametrize(
    "has_large_segments", list_cases(open_bug("bug-override-replaces-config-file"))
)
def test_compute_has_the_min_wal_size_of_its_config_file(
    cluster, start_server, start_compute, scratch_directory, has_large_segments
):
    source = start_server({}, ["--wal-segsize=64"] if has_large_segments else [])
    text = "min_wal_size = 2GB\n"
    path = use_external_file(source, scratch_directory, text, keeps_inactive_file=False)
    move_source_in(cluster, source)
    compute = start_compute(source.get_move_in_option(), config_file=path)
    compute.run_sql("ALTER SYSTEM RESET min_wal_size")
    [(value,)] = start_compute(config_file=path).run_sql("SHOW min_wal_size")
    check_promise(value == "2GB", f"the successor has min_wal_size={value}")


@pytest.mark.parametrize(
    "keeps_inactive_file", list_cases(open_bug("bug-required-override-is-missing"))
)
def test_compute_with_default_settings_starts_with_large_segments(
    cluster, start_server, start_compute, scratch_directory, keeps_inactive_file
):
    source = start_server({}, ["--wal-segsize=64"])
    use_external_file(source, scratch_directory, "", keeps_inactive_file)
    move_source_in(cluster, source)
    compute = check_compute_starts(
        start_compute,
        "must be at least twice",
        source.get_move_in_option(),
        config_file="/dev/null",
    )
    assert compute.run_sql("SHOW min_wal_size") == [("320MB",)]


@pytest.mark.parametrize(
    "has_saved_settings", list_cases(open_bug("bug-required-override-is-missing"))
)
def test_successor_raises_the_automatic_origin_limit_of_the_source(
    cluster, start_server, start_compute, has_saved_settings
):
    has_own_limit = postgres.get_major_version() >= 18
    name = "max_active_replication_origins" if has_own_limit else "max_replication_slots"
    source = start_server()
    source.run_sql(f"ALTER SYSTEM SET {name} = 10")
    move_source_in(cluster, source)
    primary = start_compute(source.get_move_in_option(), **{name: 50})
    primary.run_sql(
        "SELECT pg_replication_origin_create('origin_' || n), "
        "pg_replication_origin_advance('origin_' || n, '0/1') FROM generate_series(1, 11) n"
    )
    if has_saved_settings:
        primary.run_sql("ALTER SYSTEM SET work_mem = '5MB'")
    successor = check_compute_starts(start_compute, "could not find free replication state")
    assert successor.run_sql("SELECT count(*) FROM pg_replication_origin_status") == [(11,)]
