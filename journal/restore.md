# Restore without replay

## Problem

Relation pages alone do not start a server. It also needs `pg_xact`, multixacts, commit timestamps, relation maps, prepared
transactions, replication origins and `pg_control` as of the same LSN, and a way from a time to an LSN. Commits are 15% of
the records of a TPC-B log, so the budget was one small piece for a commit and none for an ordinary record.

## Decisions

The rejected options were rejected by reasoning and not built; their figures are arithmetic.

**State relations.** The state is pages of pseudo-relations, changed by block changes of a private resource manager. Storage
and shards did not change, and splits, retention and `verify` cover the state with no code of their own. A relation map is
relation 0 of its own directory, so the existing copy and drop barriers handle `CREATE DATABASE` and `DROP DATABASE`. The
cost is that one status page receives all commits of 16,384 consecutive transactions, on one shard.

**Time index.**

| Option | Why not |
|---|---|
| A second piece for each commit, on an index page | Doubles the cost of a commit |
| Status, time and LSN for each transaction in one page | A restore reads about 20 bytes for each unfrozen transaction, not a quarter of a byte |
| A sample for each log entry, then a scan of the log | Depends on how the log was divided, and reads the log |
| Bisection on commit times | Wrong: concurrent transactions take their timestamps before they insert their records |

Chosen: a status page holds half a `pg_xact` page and the highest timestamp that it has seen. That value never decreases,
and the store can read any LSN, so "some commit up to this LSN is later than the target" is monotone and can be bisected
exactly. Each step keeps only the pages that are already later. A commit's piece has a payload of 16 bytes. The test compares
the result with `recovery_target_time` at timestamps that are out of order in the log.

**Next transaction ID.** Stock recovery takes the maximum over all record headers, which would cost a piece for each new
ID. The maximum over commits misses open transactions and subtransactions, whose rows a reused ID would make visible.
Scanning the restored pages needs the tuple format of every access method. Chosen: PostgreSQL logs the zeroing of a
`pg_xact` page before it assigns an ID of that page, so the start of the next page is always unused. It costs one control
piece for 32,768 transactions, and skips at most that many IDs.

**Commit timestamps** are a second piece only while `track_commit_timestamp` is on, which the WAL cursor records.

**SLRU truncation** deletes nothing. The record names only the new first page, and the existing barrier hides a suffix of a
fork, not a prefix. The restore selects the live range instead.

**Tablespaces** are directories in `pg_tblspc`. Absolute links would keep pointing to the old path after a move or a copy.

## What the tests found

The comparisons with stock recovery passed on their first run, except for the wraparound test, which sets the counters with
`pg_resetwal`. Three of its failures were in the fixture: segments and `relfrozenxid` values from before the reset. One
showed a defect: `pg_resetwal` keeps the old `oldestCommitTsXid`, which then lies outside the live range, and the restore
wrote the wrong range of `pg_commit_ts`. The value is now clamped to the live range.

## Speed

The current figures are in [docs/postgresql.md](../docs/postgresql.md#restore). All runs were on a 32-core virtual machine with a load
average of 40 to 75 from other work, in `/dev/shm`, with pgbench at scale 100 (197,000 pages).

The first run on a log of 10.1 GB gave 13.2, 8.4 and 6.2 s against 36.8, 30.0 and 23.9 s for stock recovery: 2.8 to 3.8
times faster. The second, which is the one in the docs, gave 4.7 to 10.7 times. The restore code was the same; the storage
engine had changed and the load was lower, and I did not separate the two causes.

Wrong guess: the 16 concurrent batches of the scan cover only two stripes, so I expected it to be limited by two shards at
a time. With 32 tasks that each read a stripe of their own, on a log of 1.5 GB:

| Scan | Same LSN repeated | A different LSN each time |
|---|---|---|
| Consecutive batches | 2.06, 1.57, 1.96 s | 2.60, 3.24, 2.87, 2.15 s |
| A stripe for each task | 2.28, 1.81, 2.37 s | 2.68, 2.86, 2.63, 2.23 s |

There was no gain, so it was not kept. The command itself spends about 0.5 s of user time and 2.1 to 3.4 s of system time,
in socket reads, page cache writes and the lock of the file being written.
