# One read error of the overlay shortened a table

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

Sectors in the middle of a table failed during one query. Later queries counted 92,160 of 200,000 rows without an error, and
the next insertion overwrote a page.

## Cause

The mount gave libfuse a descriptor to splice from. If the splice fails after some bytes, libfuse sends those. The kernel
takes a short reply for the end of the file, and caches that size for the attribute timeout of 24 h. PostgreSQL takes a
relation's length from `lseek`.

## Fix

The mount reads into a buffer, and replies with all bytes or with the error, for every file. A shorter attribute timeout
would only have narrowed the interval in which PostgreSQL extends the table at the false end.

## Tests

`test_read_error_is_not_the_end_of_the_file` in `tests/mount/test_disk_faults.py`.

## Cost

More copies for each read that misses the kernel's cache. [A cold scan](bug-syncfs-on-mount.md) took 0 to 0.04 s longer for
55 MB on a loaded machine.
