"""A password on a continuation line of a statement in a server log."""

import shutil

PASSWORD = "example-replication-password"


def test_import_stores_no_password_after_prefix_with_number_sign(sources):
    primary = sources.start_primary({"log_statement": "ddl", "log_line_prefix": "%m [%p#%l] "})
    primary.run_sql(f"ALTER SYSTEM SET primary_conninfo =\n 'host=127.0.0.1 password={PASSWORD}'")
    assert PASSWORD in primary.log_path.read_text()
    shutil.copy(primary.log_path, primary.data_directory / "server.log")
    sources.import_server(primary)
    sources.append_wal(primary.wal_directory)
    restored_log = (sources.restore_database() / "server.log").read_text()
    assert PASSWORD not in restored_log
