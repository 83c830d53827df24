"""The files of a backup that are neither relations nor transaction state."""

import filecmp
import subprocess
import sys

PASSWORD = "example-password"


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
    assert PASSWORD not in (restore_backup(sources, backup_directory) / "pg_hba.conf").read_text()
    query = "SELECT count(*) FILTER (WHERE user_name = '{ann}'), count(error)"
    assert sources.query_restore(f"{query} FROM pg_hba_file_rules") == "5|0"


def test_import_stores_no_password_of_a_statement_in_a_csv_log(sources):
    backup_directory = sources.take_backup(sources.start_primary(), "--no-manifest")
    statement = f"ALTER SYSTEM SET primary_conninfo =\n'password={PASSWORD}'"
    (backup_directory / "log.csv").write_text(f'1,LOG,"statement: {statement}"\n2,LOG,"next"\n')
    text = (restore_backup(sources, backup_directory) / "log.csv").read_text()
    assert PASSWORD not in text and "next" in text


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


def test_memory_of_an_import_is_below_the_size_of_a_server_log(sources):
    backup_directory = sources.take_backup(sources.start_primary(), "--no-manifest")
    log_path, expected_path = backup_directory / "server.log", sources.make_path()
    secret_line = f"LOG:  primary_conninfo = '{'x' * 1000} password={PASSWORD}'\n"
    with log_path.open("w") as log_file, expected_path.open("w") as expected_file:
        for index in range(300_000):
            log_file.write(f"LOG:  line {index}\n{secret_line}")
            expected_file.write(f"LOG:  line {index}\n")
    # The peak memory of a child of this process would include that of this process.
    measure_memory = """import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"""
    command = [sys.executable, "-c", measure_memory, sources.cluster.program, "database", "create"]
    command += ["shop", "--shards=2", f"--from-base-backup={backup_directory}"]
    peak_memory_kib = int(subprocess.check_output(command, env=sources.cluster.environment))
    assert peak_memory_kib * 1024 < log_path.stat().st_size
    sources.append_wal(backup_directory / "pg_wal")
    assert filecmp.cmp(sources.restore_database() / "server.log", expected_path, shallow=False)
