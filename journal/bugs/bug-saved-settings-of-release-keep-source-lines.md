# Settings that 0.3.0 has saved keep the source's lines

Found by a review of [the fix for a source's settings](bug-reset-all-restores-source-archive.md), by a model. Open, and not reproduced.

## How it shows

A `postgresql.auto.conf` that a compute of 0.3.0 has saved, and the files in an existing mount's overlay, keep the lines that this release disables in an import.
On a branch, a source's `max_logical_replication_workers` in that file counts as explicit, so the branch can consume its parent's subscription.

## Cause

A saved file does not show which lines are the source's, and which are from `ALTER SYSTEM`. `ALTER SYSTEM RESET` removes such a line.

## Test

None, because the repository's tests run no compute of 0.3.0.
