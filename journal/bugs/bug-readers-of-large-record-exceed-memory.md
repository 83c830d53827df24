# The readers of one large record take a log server above its budget

Found by an independent test of [the raw WAL of large records](bug-standby-cannot-pass-large-record.md), by a model. A cost of that fix. **Open.**

## How it showed

With `memory-mib=512` and logical messages of 120 MB of random bytes, the peak was 478 MiB without replicas, 834 to 1,229 with two, and 1,355 with five. Release 0.3.0 took 172, and its replicas stopped.

## Cause

Inferred, and not traced: each reader gets the whole entry with its trailer, and `find_log_index` fetches whole entries for its search (`src/wal_server/log_reader.cc`).

## Proposed fix

Serve the trailer by range, or send one large entry at a time for each worker.

## Related finds of that test

- A compute that is killed within a record above 16 MiB leaves its logical slots unreadable if the log's leader runs 0.3.0, which stores the aborted record without raw WAL. Upgrade the nodes first.
- `pg_basebackup` of a replica fails with `EIO` while the log starts within its first segment, as after an import from a standby. Release 0.3.0 sent zeros there, which that backup did not need.

## Test

None yet.
