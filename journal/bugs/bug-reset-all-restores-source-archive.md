# After `ALTER SYSTEM RESET ALL`, a compute wrote into the source's WAL archive

Found by an independent test of upgrades, by a model. Fixed.

## How it showed

A branch of an import of release 0.2.1 ran `ALTER SYSTEM RESET ALL`, and restarted. The source's archive then had six of its segments, under names that the source had yet to use.

## Cause

`archive_mode = off` was only a line of `postgresql.auto.conf`, and the saved, empty file replaced the restored one at each later start.

## Fix

The source's lines are [commented out](bug-replica-deletes-source-archive.md), and the overrides are in `postgresql.conf` too.

The first version moved the overrides from `postgresql.auto.conf` to `postgresql.conf`. A server with `-c config_file`, as on Debian, would have lost them, so both files have them.
The parameters in `pg_control` stay in `postgresql.auto.conf` alone. In `postgresql.conf`, their last logged value would have outlasted every `ALTER SYSTEM RESET`.

## Tests

`src/postgres/state/restored_settings_test.cc`, and `test_role_of_the_source_has_no_effect` in `tests/compute/test_settings_of_copies.py`.

## Cost

On a restore, removing one line no longer starts the subscriptions. `ALTER SYSTEM SET` does.
