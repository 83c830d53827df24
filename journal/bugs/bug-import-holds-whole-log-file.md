# An import needed three times the size of a server log in memory

Seen in an independent test by a model. Fixed.

## How it showed

A log of 369 MB in the data directory took `database create` to 1,113 MiB.

## Cause

The file was read, filtered and encoded as a whole.

## Fix

A file is stored in parts of 8 MiB, each in its own state relation, which bounds a restore too. The filter of secrets keeps its state and an
incomplete line between parts. Streaming into one relation would need two passes, because the envelope starts with the checksum.

## Tests

`tests/oracle/test_other_backup_files.py`: `test_memory_of_an_import_is_below_the_size_of_a_server_log`.

## Cost

Later parts have version 2 of `PSBF`, which `restore` of 0.2.0 refuses. A `*.conf` file is still held whole.
