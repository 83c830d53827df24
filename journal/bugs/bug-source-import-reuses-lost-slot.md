# `--source` accepted an invalidated slot

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

After `max_slot_wal_keep_size` had invalidated the slot, a new import exited 0, and its WAL was removed before `wal follow`
started.

## Cause

"Already exists" counted as success.

## Fix

The import reads the slot, and replaces it if it has no restart LSN. That also covers a slot that never reserved WAL. A
refusal would have been safe too, but a lost slot is the usual reason for a new import.

## Tests

`tests/oracle/test_import_input.py`: `test_source_import_replaces_an_invalidated_slot`.

## Cost

None.
