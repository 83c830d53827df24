# A restored server ran on the source's data directory

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

The source's `postgresql.conf` included a file outside the data directory that set `data_directory`. A `TRUNCATE` on the
restored server emptied the source's table.

## Cause

The setting was commented out only in stored files named `*.conf`. Includes stayed, and so did `hba_file`, `ident_file`,
`external_pid_file` and `log_directory`.

## Fix

The restore follows the includes as PostgreSQL does, whatever the files' names. It comments out those that leave the
directory or name a missing file, and the settings that locate the server's files, and logs each.

An override does not work. PostgreSQL reads `postgresql.auto.conf` only after it has chosen the data directory. A last line
in `postgresql.conf` needs an absolute path, so a copy of the restored directory would run on the original.

## Tests

`test_included_data_directory_is_not_used` and `test_other_files_of_the_source_are_not_used` in
`tests/restore/test_configuration.py`.

## Cost

Settings in external files no longer apply, also on the source's host. If the source has `hba_file`, the restored server uses
the backup's `pg_hba.conf`, which may be outdated.
