"""An import stores the configuration of a backup, without any text that can have a secret."""

import getpass
import shutil

import pytest

from tests.support import postgres

PASSWORD = "example-password"
OWNER_RULE = f'local all,replication "{postgres.SERVER_USER or getpass.getuser()}" peer'
UNCERTAINTY_NOTE = "# Also, "


def restore_backup(sources, backup_directory):
    sources.import_backup(backup_directory)
    sources.append_wal(backup_directory / "pg_wal")
    return sources.restore_database()


def test_import_stores_no_secret_of_pg_hba_conf(sources):
    backup_directory = sources.take_backup(sources.start_primary())
    ldap_rule = "host all ann 127.0.0.1/32 ldap ldapserver=127.0.0.1 ldapbinddn=a"
    with (backup_directory / "pg_hba.conf").open("a") as file:
        for option in (
            f"ldapbindpasswd={PASSWORD}",
            f'ldapbindpasswd="a #{PASSWORD}"',
            f'"ldapbindpasswd=a {PASSWORD}"',
            f"ldapbindpasswd=a\\\n{PASSWORD}",
        ):
            file.write(f"{ldap_rule} {option} ldapbasedn=b\n")
        file.write("host all ann 127.0.0.1/32 radius radiusservers=127.0.0.1 ")
        file.write(f'radiussecrets="""a {PASSWORD}"""\n')
    path = restore_backup(sources, backup_directory) / "pg_hba.unconfirmed.conf"
    assert PASSWORD not in path.read_text()
    query = "SELECT count(*) FILTER (WHERE user_name = '{ann}'), count(error)"
    assert sources.query_restore(f"{query} FROM pg_hba_file_rules", confirms_rules=True) == "5|0"


@pytest.mark.parametrize("source_kind", ["plain", "tar", "server"])
def test_import_stores_no_free_text(sources, source_kind):
    primary = sources.start_primary()
    data_directory = primary.data_directory
    names = ["archive_command", "restore_command", "archive_cleanup_command", "app.api_key"]
    names += ["recovery_end_command", "ssl_passphrase_command", "primary_conninfo"]
    settings = "".join(f"{name} = 'KEY={PASSWORD}'\n" for name in names)
    settings += f"#old_key = '{PASSWORD}'\nwork_mem = 7MB # {PASSWORD}\n"
    contents = {
        "postgresql.conf": f"{settings}include_dir 'conf.d'\ninclude_dir 'empty.d/'\n",
        "postgresql.auto.conf": settings,
        "conf.d/site.conf": f"{settings}search_path = '\"a#b\"'\n",
        "pg_hba.conf": f"local all @blocked reject # {PASSWORD}\n",
        "blocked": f"ann, bob # {PASSWORD}\n",
        "pg_ident.conf": f"admins root postgres # {PASSWORD}\n",
    }
    other_names = ["postmaster.opts", "postgresql.conf.bak", "conf.d/site.conf~", "empty.d/README"]
    other_names += ["log/postgresql.csv", "archive.sh", ".pgpass", "env/KEY", "base/5/notes"]
    for name, content in (contents | dict.fromkeys(other_names, PASSWORD)).items():
        (data_directory / name).parent.mkdir(exist_ok=True)
        with (data_directory / name).open("a") as file:
            file.write(content)
    if source_kind == "server":
        sources.import_server(primary)
    else:
        options = [f"--format={source_kind}", f"--label={PASSWORD}"]
        sources.import_backup(sources.take_backup(primary, *options))
    sources.append_wal(primary.wal_directory)

    paths = [path for path in sources.restore_database().rglob("*") if path.is_file()]
    assert [path for path in paths if PASSWORD.encode() in path.read_bytes()] == []
    query = """SELECT current_setting('work_mem'), current_setting('search_path'),
        (SELECT user_name FROM pg_hba_file_rules WHERE auth_method = 'reject'),
        (SELECT map_name FROM pg_ident_file_mappings)"""
    assert sources.query_restore(query, confirms_rules=True) == '7MB|"a#b"|{ann,bob}|admins'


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
        file.write(f"host all ann 127.0.0.1/32 ldap ldapserver=127.0.0.1 {options}\n")
    restore_backup(sources, sources.take_backup(primary))
    query = """SELECT string_agg(o, ' ') FROM pg_hba_file_rules, unnest(options) o
        WHERE o NOT LIKE 'ldapbindpasswd=%'"""
    assert sources.query_restore(query, confirms_rules=True) == primary.run_sql(query) != ""


def test_import_keeps_an_included_file_with_pgpass_in_its_name(sources):
    primary = sources.start_primary()
    (primary.data_directory / "without_pgpass.conf").write_text("work_mem = 7MB\n")
    primary.add_settings({"include": "without_pgpass.conf"})
    restore_backup(sources, sources.take_backup(primary))
    assert sources.query_restore("SHOW work_mem") == "7MB"


def test_import_keeps_a_configuration_that_starts_with_an_ipv6_address(sources):
    primary = sources.start_primary()
    # The second line overrides the first, so no server uses the address.
    content = "listen_addresses='2001:470:1:2::3'\nlisten_addresses=''\nwork_mem = 7MB\n"
    (primary.data_directory / "network.conf").write_text(content)
    primary.add_settings({"include_if_exists": "network.conf"})
    restore_backup(sources, sources.take_backup(primary))
    assert sources.query_restore("SHOW work_mem") == "7MB"


def test_omitted_setting_does_not_revert_to_an_overridden_value(sources):
    primary = sources.start_primary({"app.row_filter": "off", "app.limit": "none"})
    with (primary.data_directory / "postgresql.auto.conf").open("a") as file:
        file.write("app.row_filter = 'strict'\napp.limit = 5\n")
    directory = restore_backup(sources, sources.take_backup(primary))
    query = "SELECT current_setting('app.row_filter', true) IS NULL, current_setting('app.limit')"
    assert sources.query_restore(query, confirms_rules=True) == "t|5"
    assert "app.row_filter" in (directory / "postgresql.auto.conf").read_text()


def test_restore_has_the_log_directory_of_its_configuration(sources):
    primary = sources.start_primary()
    (primary.data_directory / "logs/server").mkdir(parents=True)
    primary.add_settings({"log_directory": "logs/server/"})
    # PostgreSQL creates only the last component, and does not start without the others.
    assert (restore_backup(sources, sources.take_backup(primary)) / "logs/server").is_dir()


def test_import_reports_disabled_ssl_and_omitted_files_of_an_included_directory(sources):
    primary = sources.start_primary()
    (primary.data_directory / "conf.d").mkdir()
    (primary.data_directory / "conf.d/site.key").write_text(PASSWORD)
    content = "ssl = on\nssl_key_file = 'conf.d/site.key'\n"
    (primary.data_directory / "conf.d/site.conf").write_text(content)
    primary.add_settings({"include_dir": "conf.d"})
    option = f"--from-base-backup={sources.take_backup(primary)}"
    errors = sources.run_command("database create", "--shards=2", option).stderr.decode()
    assert "conf.d/site.key" in errors and "conf.d/site.conf" not in errors
    assert "ssl_disabled" in errors


def test_import_omits_no_core_setting_but_commands_and_the_connection_string(sources):
    primary = sources.start_primary()
    query = "SELECT format('%s = %L', name, reset_val) FROM pg_settings WHERE context <> 'internal'"
    lines = primary.run_sql(f"{query} AND reset_val IS NOT NULL").splitlines()
    (primary.data_directory / "all.conf").write_text("\n".join(lines))
    primary.add_settings({"include": "all.conf"})
    content = (restore_backup(sources, sources.take_backup(primary)) / "all.conf").read_text()
    names = {line.split()[0] for line in lines if line not in content}
    assert {name for name in names if not name.endswith("_command")} == {"primary_conninfo"}


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_rules_that_hba_file_replaces_stay_inactive(sources, is_in_backup):
    primary = sources.start_primary()
    directory = primary.data_directory / "access" if is_in_backup else sources.make_path()
    directory.mkdir()
    rules = "local all @admins scram-sha-256\n"
    (directory / "hba.conf").write_text(rules)
    (directory / "admins").write_text("ann\n")
    primary.add_settings(
        {"hba_file": directory / "hba.conf", "data_directory": primary.data_directory}
    )
    restored_directory = restore_backup(sources, sources.take_backup(primary))
    path = restored_directory / "pg_hba.unconfirmed.conf"
    assert (path.read_text() if path.exists() else None) == (rules if is_in_backup else None)
    assert list_rules(restored_directory / "pg_hba.conf") == [OWNER_RULE]
    assert (restored_directory / "admins").exists() == is_in_backup


def list_rules(path):
    return [line for line in path.read_text().splitlines() if not line.startswith("#")]


@pytest.mark.parametrize("cause", ["hba_file", "ident_file", "include", "missing_settings"])
def test_rules_that_the_source_may_not_read_are_withheld(sources, cause):
    backup_directory = sources.take_backup(sources.start_primary(), "--no-manifest")
    path = backup_directory / "postgresql.conf"
    names = {"hba_file": "pg_hba.conf", "ident_file": "pg_ident.conf", "include": "site.conf"}
    if cause in names:
        path.write_text(f"{path.read_text()}{cause} = '/nonexistent/{names[cause]}'\n")
    else:
        path.unlink()
    directory = restore_backup(sources, backup_directory)
    assert list_rules(directory / "pg_hba.conf") == [OWNER_RULE]
    assert UNCERTAINTY_NOTE in (directory / "pg_hba.conf").read_text()
    assert "local all all trust" in list_rules(directory / "pg_hba.unconfirmed.conf")


@pytest.mark.parametrize(
    ("is_inside", "user_name"), [(True, "postgres"), (False, "postgres"), (True, "replicator")]
)
def test_import_asks_the_source_for_its_rule_files(sources, is_inside, user_name):
    primary = sources.start_primary()
    primary.run_sql("CREATE ROLE replicator LOGIN REPLICATION")
    inner_path = primary.data_directory / "pg_hba.conf"
    primary.add_settings({"hba_file": inner_path})
    if not is_inside:
        outer_path = shutil.copy(inner_path, sources.create_directory())
        postgres.grant_to_server_user(outer_path)
        primary.stop()
        primary.start(f"--hba_file={outer_path}")
    source_option = f"--source={primary.conninfo} user={user_name}"
    errors = sources.run_command("database create", "--shards=1", source_option).stderr.decode()
    sources.append_wal(primary.wal_directory)
    path = sources.restore_database() / "pg_hba.conf"
    is_confirmed = is_inside and user_name == "postgres"
    assert list_rules(path) == [OWNER_RULE]
    assert (UNCERTAINTY_NOTE in path.read_text()) != is_confirmed
    assert ("access_rules_uncertain" in errors) != is_confirmed


def test_source_with_a_linked_data_directory_keeps_its_probable_rules(sources):
    primary = sources.start_primary()
    primary.stop()
    link = sources.make_path()
    link.symlink_to(primary.data_directory)
    primary.add_settings({"data_directory": primary.data_directory})
    (primary.data_directory / "pg_ident.conf").write_text("admins ann postgres\n")
    primary.start("-D", str(link))
    sources.import_server(primary)
    sources.append_wal(primary.wal_directory)
    directory = sources.restore_database()
    assert list_rules(directory / "pg_hba.conf") == [OWNER_RULE]
    assert UNCERTAINTY_NOTE in (directory / "pg_hba.conf").read_text()
    assert "local all all trust" in list_rules(directory / "pg_hba.unconfirmed.conf")
    assert list_rules(directory / "pg_ident.conf") == ["admins ann postgres"]


@pytest.mark.parametrize(("library", "is_uncertain"), [("auto_explain", False), ("sepgsql", True)])
def test_rules_are_uncertain_if_a_preloaded_library_can_lack_a_setting(
    sources, library, is_uncertain
):
    primary = sources.start_primary()
    primary.add_settings({"shared_preload_libraries": library, "policy.blocked_roles": "ann"})
    directory = restore_backup(sources, sources.take_backup(primary))
    assert list_rules(directory / "pg_hba.conf") == [OWNER_RULE]
    assert (UNCERTAINTY_NOTE in (directory / "pg_hba.conf").read_text()) == is_uncertain


def test_backup_of_a_source_with_hba_file_on_its_command_line_has_no_inactive_rule(sources):
    primary = sources.start_primary()
    path = sources.create_directory() / "pg_hba.conf"
    path.write_text("local all postgres trust\nlocal replication postgres trust\n")
    primary.stop()
    primary.start(f"--hba_file={path}")
    rules = list_rules(restore_backup(sources, sources.take_backup(primary)) / "pg_hba.conf")
    assert rules == [OWNER_RULE]
