"""The filter of secrets keeps everything else, and removes every form of a secret."""

import contextlib

import pytest

from tests.support.cluster import wait_until

PASSWORD = "example-password"
RULE = "host all ann 127.0.0.1/32 ldap ldapserver=127.0.0.1 "
RULES_QUERY = """SELECT string_agg(o, ' ') FROM pg_hba_file_rules, unnest(options) o
    WHERE o NOT LIKE 'ldapbindpasswd=%'"""


def import_primary(sources, primary):
    backup = sources.take_backup(primary)
    sources.import_backup(backup)
    sources.append_wal(backup / "pg_wal")


@pytest.mark.parametrize(
    "options",
    [
        f'ldapbasedn=b ldapbinddn=a ldapbindpasswd="{PASSWORD}" ldaptls=1 # rotated in May',
        f'ldapbasedn=b ldapbinddn=a ldapbindpasswd="{PASSWORD}"# rotated in May',
        f"ldapbasedn=b ldapbinddn=a,ldapbindpasswd={PASSWORD},ldaptls=1,"
        'ldapsearchfilter="(&(uid=$username)(ou=dba))"',
    ],
    ids=["control", "comment", "commas"],
)
def test_rule_keeps_its_other_options(sources, options):
    primary = sources.start_primary()
    with (primary.data_directory / "pg_hba.conf").open("a") as file:
        file.write(f"{RULE}{options}\n")
    primary.stop()
    primary.start()
    import_primary(sources, primary)
    assert sources.query_restore(RULES_QUERY) == primary.run_sql(RULES_QUERY)


@pytest.mark.parametrize("separator", [" ", "  "], ids=["control", "two_spaces"])
def test_comment_does_not_remove_indented_settings(sources, separator):
    primary = sources.start_primary()
    with (primary.data_directory / "postgresql.conf").open("a") as file:
        file.write(f"# NOTE:{separator}use ALTER SYSTEM for primary_conninfo\n\twork_mem = 7MB\n")
    import_primary(sources, primary)
    assert sources.query_restore("SHOW work_mem") == "7MB"


@pytest.mark.parametrize("separator", [" ", "\n    "], ids=["control", "line_break"])
def test_csv_log_has_no_password(sources, separator):
    primary = sources.start_primary()
    primary.stop()
    primary.add_settings(
        {
            "logging_collector": "on",
            "log_destination": "stderr,csvlog,jsonlog",
            "log_statement": "ddl",
        }
    )
    primary.start(ready_message="redirecting log output")

    def has_logged(text):
        return any(text in path.read_text() for path in primary.data_directory.glob("log/*.csv"))

    wait_until(lambda: has_logged("ready to accept"), "the server is ready")
    with contextlib.suppress(
        RuntimeError
    ):  # PostgreSQL refuses a line break, and logs the statement.
        primary.run_sql(
            f"ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1{separator}password={PASSWORD}'"
        )
    wait_until(lambda: has_logged(PASSWORD), "the statement is logged")
    import_primary(sources, primary)
    paths = list(sources.restore_database().glob("log/*"))
    assert len(paths) == 3
    assert [path.suffix for path in paths if PASSWORD in path.read_text()] == []


def test_password_files_are_skipped(sources):
    primary = sources.start_primary()
    contents = {
        "control.pgpass": f"127.0.0.1:5432:*:ann:{PASSWORD}\n",
        ".pgpassword": f"{PASSWORD}\n",  # As for initdb --pwfile.
        "pgpass.env": f"PGPASSWORD={PASSWORD}\n",
    }
    for name, content in contents.items():
        (primary.data_directory / name).write_text(content)
    import_primary(sources, primary)
    directory = sources.restore_database()
    assert [name for name in contents if (directory / name).exists()] == []
