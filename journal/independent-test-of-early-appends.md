# Independent test of early appends, read loops and saved index maps

A model that had not written the code ran this on real processes, on 4 CPUs of an overloaded machine. It covers [early appends](compute-early-appends.md), [read loops](compute-read-loops.md),
[a replica's cached WAL](compute-wal-readers.md#a-replicas-replay) and [index maps](compute-index-maps.md). It found no loss and no wrong answer.

## Bugs

- [A saved index map stayed outdated](bugs/bug-saved-index-map-stays-outdated.md), so the first page split after each restart read most of the index. Fixed.
- [A reported page delays the other comparisons](bugs/bug-reported-page-delays-comparisons.md), and a clean stop, by 11 s. The author had seen it. Open.

## What held

The load had 6 or 8 sessions with plain, asynchronous, prepared and aborted transactions, records of up to 2.5 MB (half of them zeros, which look complete in a zeroed WAL buffer), segment switches, checkpoints and truncations.
Most runs had segments of 1 MB. Another session recorded the rows that it saw.

| Case | PostgreSQL | Result |
|---|---|---|
| `wal_buffers` of 32 kB, 200 kB and 4 MB, with `commit_delay` or compression, and short pauses of the log | 15 to 18 | In 6 runs with 4,019 early appends, 307 segments from `pg_receivewal` on the compute equalled those from `wal serve`. A stock standby, a replica and a successor had the same rows |
| Kills of a backend, the compute, the log's leader and all log servers, also while the log was paused; `SIGTERM` to waiting backends; fencing | 15, 18 | After 30 faults, every confirmed or visible row existed |
| Cancellation of commits while the log was paused, then a kill; a logical slot; `debug_io_direct = wal` on 18 | 15, 18 | No commit was confirmed or became visible in the pause. The slot returned each confirmed row, and none that was lost |
| Two other processes call `fdatasync` on the current segment in a loop, so that polls can overlap PostgreSQL's writes | 17 | 4,455 early appends, and no replacement |
| Root without `CAP_SYS_PTRACE` | 16 | No early append, warning or error |
| A paused and a delayed replica through five kills and stops of the primary; `pg_verifybackup` of a replica's backup | 16 | Equal rows, and no replacement |
| Two switchovers and two takeovers by standbys | 15 | No confirmed or visible row was lost |
| Computes of this version and of 0.4.0 alternate on a cluster of 0.4.0 | 15 | Equal rows, and no map failed to be saved |
| Cold scans on a primary and a replica beside updates, through splits, killed and paused shard servers, 12 s without controllers, a restart of all shard servers and a kill of the log's leader | 16 | 74 right scans and no failed read. A stop during reads from paused shards exited with status 0 |
| Maps of B-tree, GIN, GiST, SP-GiST and BRIN indexes and of a table with only full and empty pages, with a tablespace and checksums | 15, 17 | Right answers on a replica, a branch and a promoted stock standby. Statistics, an unlogged table and a logical slot survived the stops. The GiST index had no free page |

`pg_amcheck` and `verify` passed after the runs of the first two rows, the standbys, the old cluster and the maps.

**By reading:** the parser compares a later write with early records only in the last page, and skips the pages before it. The first row is the evidence for those.

## Changed tests

- `test_start_waits_for_no_size_and_a_failed_lookup_is_repeated` has every assertion of `test_start_loads_only_the_relations_that_are_used`, with the new prefetch of sizes held by a hook. It is as strict for what is still promised.
- `test_history_has_no_violation` checks the history as before. It permits `cache_write_failed` during every fault, not only on the full disk. That event only reports a failed system call, and the test fills the disk itself, so the change is sound.

## Not tried

A compute that is not root, because only root may open `/dev/fuse` on this machine; Yama; PID namespaces; huge pages; a network with latency; sanitizers; any timing.
