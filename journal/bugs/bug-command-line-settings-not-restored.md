# Settings of the source's command line were not restored

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

The first start erased the commit timestamps, or failed on a prepared transaction.

## Cause

A parameter of `pg_control` was written only if it had changed since the backup, on the assumption that the backup's files
had the earlier value.

## Fix

It is written if it differs from the effective value of the restored files. Writing all of them to `postgresql.auto.conf` is
simpler, but would silently override each later edit of `max_connections` in `postgresql.conf`.

## Tests

`test_settings_of_the_command_line_are_restored` in `tests/restore/test_configuration.py`.

## Cost

Another spelling of an equal value, such as `true` for `on`, adds a redundant line. Settings that `pg_control` lacks cannot
be restored.
