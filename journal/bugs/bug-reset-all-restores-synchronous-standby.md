# After `ALTER SYSTEM RESET ALL`, every commit waited for the source's standby

Found by an independent test of the compute, by a model. Fixed.

## How it showed

The imported `postgresql.conf` had `synchronous_standby_names`. After `ALTER SYSTEM RESET ALL` and a restart, a commit waited in `SyncRep` until the shutdown.

## Cause and fix

Those of [the same statement's effect on the archive](bug-reset-all-restores-source-archive.md).

## Tests

`test_role_of_the_source_has_no_effect` in `tests/compute/test_settings_of_copies.py`.

## Cost

None.
