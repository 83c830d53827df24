# Settings that 0.3.0 has saved keep the source's lines

Found by a review of [the fix for a source's settings](bug-reset-all-restores-source-archive.md), by a model. Fixed for computes.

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

## Test

`src/compute/automatic_settings_test.cc`.

## Cost

After `ALTER SYSTEM RESET ALL` on a compute of 0.3.0, such settings must be set again after the upgrade. Each removed one is logged as `setting_disabled`.
