# A restored server does not start because of the two-phase file of an ended transaction

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it shows

A `COMMIT PREPARED` waits for a synchronous standby, such as a `wal follow` that has not started yet, while the base backup is taken. Once `VACUUM`
has removed that transaction's segment of `pg_xact`, `restore` still succeeds, but the server exits with `could not access status of transaction`.
That holds for every later LSN. Stock recovery to the same LSN starts.

## Cause

PostgreSQL removes the file in `pg_twophase` only after that wait, so the backup has the file although the commit record precedes its start.
Stock recovery removes the file as stale, because the backup's `pg_xact` has the outcome. `add_prepared_transactions` imports it, no record in the
log drops it, and each restore writes it. The restored server looks up its status, which a truncation has removed.

## Fix

The import skips the file of a transaction that has ended according to the backup's `pg_xact`. For existing databases, a restore skips a file whose ID is
outside the range of `pg_xact`. Within that range, the restored server removes the file itself.

## Test

`tests/oracle/test_stale_two_phase_file.py`.

## Cost

None.
