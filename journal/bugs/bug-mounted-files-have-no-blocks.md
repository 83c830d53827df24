# `tar --sparse` archived mounted tables as zeros

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

The archive of a mount was created without an error, and a table in it had no rows.

## Cause

The mount passed on the attributes of the overlay's hole. GNU tar does not read a file with `st_blocks` = 0. Each fetch also
changed the file's times, which tar reports as a change during the read.

## Fix

An inherited file reports the blocks of its size. A fetch restores the modification time. No call can restore the change
time, so such a file reports its modification time for it. `SEEK_HOLE` was already right, because the mount does not
implement it.

## Tests

`test_sparse_archive_has_every_row` in `tests/mount/test_file_system.py`.

## Cost

`du` of a mount shows the database's size, and that of the overlay the space in use. `chmod` does not advance the change time
of an inherited file.
