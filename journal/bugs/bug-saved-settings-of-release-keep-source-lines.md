# Settings that 0.3.0 has saved keep the source's lines

Found by a review of [the fix for a source's settings](bug-reset-all-restores-source-archive.md), by a model. Fixed. A run with a compute of 0.3.0 has confirmed the fix.

## How it shows

A `postgresql.auto.conf` that a compute of 0.3.0 has saved, and the files in an existing mount's overlay, keep the lines that this release disables in an import.
On a branch, a source's `max_logical_replication_workers` in that file counts as explicit, so the branch can consume its parent's subscription.

## Cause

A saved file does not show which lines are the source's, and which are from `ALTER SYSTEM`. `ALTER SYSTEM RESET` removes such a line.

## Fix

The order of the lines does show it. The restore of 0.3.0 has appended `archive_mode` and `synchronous_standby_names` to the source's lines, and `ALTER SYSTEM` moves the setting that it changes to the end.
A compute removes the settings of the source's role before the first of those two, and on a copy also `max_logical_replication_workers`. If both are gone, it trusts no line.
A file that this release saves has a comment as its mark, and is left alone.

Comparing the values with the import's was rejected. The filter of secrets removes lines from an import, and an explicit value can equal the source's.

An overlay's files are the user's, who can have edited any line. Its overrides were only in `postgresql.auto.conf`, so `ALTER SYSTEM RESET ALL` brought back the source's archive and subscriptions. A mount now appends
to `postgresql.conf` the overrides of those settings that the other file still has, which changes no effective value. The other lines stay, as in a directory that 0.3.0 has restored; only a standby of that clone reads the recovery settings.

## Tests

`src/compute/automatic_settings_test.cc`, and `test_stored_overlay_mounts_with_its_writes` in `tests/compatibility/test_stored_state.py`.

## Cost

After `ALTER SYSTEM RESET ALL` on a compute of 0.3.0, such settings must be set again after the upgrade. Each removed one is logged as `setting_disabled`.
