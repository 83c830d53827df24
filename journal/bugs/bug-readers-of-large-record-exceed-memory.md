# The readers of one large record take a log server above its budget

Found by an independent test of [the raw WAL of large records](bug-standby-cannot-pass-large-record.md), by a model. A cost of that fix. Fixed.

## How it showed

With `memory-mib=512` and logical messages of 120 MB of random bytes, the peak was 478 MiB without replicas, 834 to 1,229 with two, and 1,355 with five. Release 0.3.0 took 172, and its replicas stopped.

## Cause

Inferred, and not traced: each reader gets the whole entry with its trailer, and `find_log_index` fetches whole entries for its search (`src/wal_server/log_reader.cc`).

## Fix

A read whose reply has an entry above 4 MiB waits while such replies of the worker take an eighth of its budget. It holds its permit until its connection has
sent the reply. That is also the limit above which a connection that accepts nothing for 1 s is closed. Serving the trailer by range would have needed a new
message, and released readers would not use it.

## Cost and limits

Readers of large entries take turns, so one on a slow link delays the others of its database. Each database with such a reader can add one reply. Only the archive knows the size of its entries, so it has the same limit on their fetches,
and the [limit on unread replies](bug-unread-replies-exceed-memory-budget.md) bounds the rest.

With four replicas, two `pg_receivewal` and a message of 100 MB, a leader with 512 MiB peaked at 2.07 times its budget without the fix (one run), and still at 1.31 to 1.39 with it (three runs).
The budget excludes large records.

## A slow reader blocked other databases

A regression of this fix, found by an independent test of it, by a model. The worker's permit lasted for the whole transfer. While one client read an entry of 60 MiB at 4 Mbit/s,
`verify` of another database with an entry of 14 MB failed after 30 s.

A reply now takes a permit of its log until it is sent, and that of the worker for at most 1 s of the transfer.
Test: `test_slow_reader_of_a_large_record_does_not_block_other_databases`.

## Related finds of that test

- A compute that is killed within a record above 16 MiB leaves its logical slots unreadable if the log's leader runs 0.3.0, which stores the aborted record without raw WAL. Upgrade the nodes first.
- `pg_basebackup` of a replica fails with `EIO` while the log starts within its first segment, as after an import from a standby. Release 0.3.0 sent zeros there, which that backup did not need.

## Test

`test_readers_of_a_large_record_fit_the_budget` in `tests/faults/test_memory_of_log_readers.py`. Its 12 readers took 822 MiB without the fix, and 353 MiB with it.
`ArchiveTest.ReadsOfLargeEntriesTakeTurns` covers the archive.
