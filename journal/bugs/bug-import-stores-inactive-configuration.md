# A source with `config_file` on its command line moves in with an inactive `postgresql.conf`

Found by an independent test of the connectors, by a model. Fixed.

**Symptom.** The source runs with `-c config_file=FILE`, and its data directory still has the `postgresql.conf` of `initdb`, as is usual in containers. A superuser imports it with `--source`.
The first compute starts without an error or a warning, with another `timezone` than the source's. Without the inactive file, it [fails and asks for `config_file`](bug-move-in-drops-debian-configuration.md).

**Cause.** `read_source_paths` in `src/wal_source/server_backup.cc` does not ask the server for `config_file`. The import stores the inactive file, so the compute's check finds no generated one.

**Fix.** The import asks for `config_file`, and omits `postgresql.conf` if that is another file. The source then counts as one of Debian.
A backup directory, or a role that may not read that setting, cannot show it, [as for `hba_file`](bug-import-stores-inactive-hba.md).

**Cost.** The paths are compared as text, so a source whose `data_directory` setting names its directory by another path than `-D` also needs `config_file` for its computes.
The same holds if `config_file` leads to that `postgresql.conf` through a link, or includes it. An independent test showed that a restore then has the defaults, where release 0.3.0 kept the settings; the import logs `files_not_imported`.
That stays: a replication connection cannot show which files the server has read, and the inactive file of a container gave wrong settings without any warning.

**Test.** `test_first_compute_does_not_run_with_an_inactive_configuration` in `tests/compute/test_imported_settings.py`.
