# A migration waited for a cut-off primary

Found by an independent test of the fix that [keeps a cut-off primary](bug-cut-off-warm-replica-is-dropped.md), by a model. That fix caused it.

## How it showed

A shard's warm replica was being drained when its primary was cut off from the log servers. The primary stayed, beside two healthy secondaries. Reads of new LSNs
failed once the backlog exceeded the secondaries' memory.

## Cause

The failover records the primary as the source of the shard's migration, in place of the draining replica. The running migration did not notice that. It waited
for the primary, as the successor of its former source, until the catch-up timeout of 10 minutes.

Reading the code showed a second case: a [stalled successor](bug-cut-off-primary-stalls-successor.md) was not promoted while its server was draining, and that drain
waited for the migration.

## Fix

A migration starts again within 250 ms when the record names another source. A stalled successor is promoted also while it drains, and its drain follows.

## Test

`tests/faults/test_cut_off_primary_during_migration.py` has both cases.

## Cost

The shard of a draining successor moves twice.
