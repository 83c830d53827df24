# A segment file that the source had lost was imported as zeros

Suspected from the code in an independent test of the PostgreSQL connectors, by a model, and then reproduced. Fixed for
restores.

## How it showed

A relation had a short first segment and a later one with old pages. Without WAL in the backup, the import only warned, and
the gap read as zeros.

## Cause

A truncation during the backup also gives such files, so the import must accept them. It stored nothing for the gap.

## Fix

The first page of the gap becomes a marker, which that truncation removes. Otherwise `restore` and `export` fail at it. A
marker for every page would let one small file add terabytes to the log.

## Tests

`tests/oracle/test_import_input.py`: `test_segment_that_the_source_has_lost_is_not_restored_as_zeros`.

## Cost

A single read of a later page of the gap still returns zeros.
