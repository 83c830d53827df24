"""A number sign before primary_conninfo must not keep a replication password in an import."""

import shutil

import pytest

PASSWORD = "example-replication-password"


@pytest.mark.parametrize("prefix", ["%m [%p-%l] ", "%m [%p#%l] "], ids=["control", "number_sign"])
def test_import_stores_no_logged_password(sources, prefix):
    primary = sources.start_primary({"log_statement": "ddl", "log_line_prefix": prefix})
    primary.run_sql(f"ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 password={PASSWORD}'")
    shutil.copy(primary.log_path, primary.data_directory / "server.log")
    sources.import_server(primary)
    sources.append_wal(primary.wal_directory)
    assert PASSWORD not in (sources.restore_database() / "server.log").read_text()
