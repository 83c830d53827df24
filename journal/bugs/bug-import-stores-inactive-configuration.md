# A source with `config_file` on its command line moves in with an inactive `postgresql.conf`

Found by an independent test of the connectors, by a model. Fixed.

**Symptom.** The source runs with `-c config_file=FILE`, and its data directory still has the `postgresql.conf` of `initdb`, as is usual in containers. A superuser imports it with `--source`.
The first compute starts without an error or a warning, with another `timezone` than the source's. Without the inactive file, it [fails and asks for `config_file`](bug-move-in-drops-debian-configuration.md).

**Cause.** `read_source_paths` in `src/wal_source/server_backup.cc` does not ask the server for `config_file`. The import stores the inactive file, so the compute's check finds no generated one.

**Fix.** The import asks for `config_file`. If that has another path, it logs a warning and marks `postgresql.conf`, and the first compute treats the source as one of Debian.
A backup directory, or a role that may not read that setting, cannot show it, [as for `hba_file`](bug-import-stores-inactive-hba.md).

My first fix omitted the file. An independent test showed that restores then lost all settings if `config_file` includes that file, or leads to it through a link; release 0.3.0 kept them.
A replication connection cannot show which files the server has read, so a restore still gets the file, which says in its first line that it may be inactive.

**Cost.** The computes of such a source need `config_file`, also if the file was active.

**Tests.** `test_first_compute_does_not_run_with_an_inactive_configuration` and `test_restore_has_the_file_that_config_file_includes` in `tests/compute/test_imported_settings.py`.
