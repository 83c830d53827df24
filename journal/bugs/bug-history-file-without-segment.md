# `wal append` ignored a history file without a segment

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

A promoted standby archives `00000002.history` and the old timeline's `.partial` file at once, and its first segment only
when that is full. A `wal append` in between appended the discarded `DELETE` after the switch point, and every later run
failed.

## Cause

The newest timeline was taken from the names of segment files alone.

## Fix

History files count too. The reader then ends at the switch point, with exit status 0. The check of a backup's own `pg_wal`
selects the timeline of the backup's end instead of the newest, as stock recovery does without a signal file.

Segments with the suffixes `.bz2`, `.xz`, `.br` and `.lzo` were silently ignored. They now get the same message as other
compressed ones.

## Tests

`tests/oracle/test_source_history.py`: `test_append_stops_at_switch_point_of_history_file_without_segment`.

## Cost

The history file of a stray promotion now redirects or stops `wal append`, as it does stock recovery. `--timeline` selects
the other history.
