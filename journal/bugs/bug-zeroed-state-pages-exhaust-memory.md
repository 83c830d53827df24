# An append of 4 MiB took gigabytes on four servers

Found by an independent test of the clients, by a model. Fixed.

## How it showed

A chunk of 130,000 records that each zero a page of MultiXact offsets took 1 to 2.5 GiB on servers with a budget of 512 MiB. With pages
of members, only the shard server grew.

## Cause

Each record of 32 bytes stands for 8 KiB. The limit on what a chunk expands to counted only the changes of relation blocks.

## Fix

It now counts state changes too, and a whole page for each that initializes one. PostgreSQL fills such a page before it starts the next, so its
chunks stay far below the limit. Counting a page for every base was rejected, since that would refuse a chunk of many small prepared
transactions. Only new appends are checked, so a log that holds such an entry still opens, with the memory that it took before.

## Tests

`test_chunk_that_initializes_a_gigabyte_of_pages_is_refused` in `tests/faults/test_log_limits.py`.

## Cost

None for PostgreSQL's WAL.
