# A segment file that the source had lost was imported as zeros

Suspected from the code in an independent test of the PostgreSQL connectors, by a model, and then reproduced. Fixed.

## How it showed

A relation had a short first segment and a later one with old pages. Without WAL in the backup, the import only warned, and
the gap read as zeros.

## Cause

A truncation during the backup also gives such files, so the import must accept them. It stored nothing for the gap.

## Fix

The first fix stored a marker for the first page of the gap only, since a marker for every page would let one small file add terabytes
to the log. That stopped `restore` and `export`, but single reads and mounts returned zeros for the later pages. The check against the
backup's WAL also accepted a gap whose first page a record had written, which a source that has lost the file does when it extends the relation.

Now the WAL in a backup must replace or remove both the first and the last page of a gap, and no marker is stored. Without WAL, every page of
the gap becomes a marker, which a truncation removes. Any old page in the later segment now shows the gap, not only its first.

## Tests

`tests/oracle/test_import_input.py`: `test_segment_that_the_source_has_lost_is_not_restored_as_zeros`.
`tests/oracle/test_incomplete_backups.py`: `test_lost_segment_is_refused_although_the_wal_writes_its_first_page`.

## Cost

Without WAL, a relation that is truncated during the backup can cost as much to import as if it were whole. Gaps of more than 1 TiB in total are refused.
