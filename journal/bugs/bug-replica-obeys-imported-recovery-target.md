# A replica stopped for good at the source's past recovery target

Found by an independent test of the connectors, by a model. Fixed.

## How it showed

The source had once been created by point-in-time recovery, and still had `recovery_target_time`, which a primary ignores. A replica paused at the first commit after its start,
and served stale rows with `/health` at 200. `recovery_min_apply_delay` had the same effect.

## Cause

The import stores those settings, and the replica overrode only `recovery_target_timeline`.

## Fix

They are [commented out at each start](bug-replica-deletes-source-archive.md). More overrides on the replica's command line were rejected: they would also
override a delay that the user passes after `--`, and would not protect a standby from the compute's base backup.

## Tests

`test_role_of_the_source_has_no_effect` in `tests/compute/test_settings_of_copies.py`, and `src/postgres/state/restored_settings_test.cc`.

## Cost

None.
