# A restore lacks commit timestamps after a promotion that starts their tracking

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it shows

A standby with `track_commit_timestamp = on` replaces a primary without it, 819 or more transactions after the last checkpoint. In a restore to an LSN before
the next checkpoint or page of `pg_commit_ts`, `pg_xact_commit_timestamp` is null for the new commits. Stock recovery has their timestamps.

## Cause

`list_transaction_segments` reads the pages up to the control state's next transaction ID, and writes zeros for later ones. Checkpoints and the zeroing of pages
advance that ID. A promotion logs neither, so the ID can be below the page at which tracking starts.

## Fix

A restore reads `pg_commit_ts` up to the highest ID that has a status in the current page of `pg_xact`. Reading to the end of that page's IDs
could return timestamps from before a wraparound.

## Test

`tests/oracle/test_timestamps_after_promotion.py`.

## Cost

Up to two more page reads for each restore.
