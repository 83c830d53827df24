# `pd_lsn` differed from stock recovery for a standby's backup

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

The standby had `wal_log_hints=on` and its primary had it off. After a `VACUUM`, `pd_lsn` was 0/30169E0 instead of 0/3018BD0.

## Cause

The setting was taken from `pg_control`, where a standby keeps the value of its primary. Recovery uses the configuration
files.

## Fix

The import reads the setting from `postgresql.conf`, its included files and `postgresql.auto.conf`. `pg_control` still
decides if a file that could set it is outside the backup, or if a primary's files do not mention it, since it is then from
the command line.

## Tests

`tests/oracle/test_standby_sources.py`: `test_backup_of_standby_is_recovered_with_its_own_wal_log_hints`, in both directions
and through an included file.

## Cost

None. Existing databases keep their setting.
