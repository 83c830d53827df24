# Independent test of uploads, local tails and memory

A model that had written none of the code ran this test on real processes. It covers the CRC check during uploads, `min_page_lsn` and [summary layers](summary-layers.md),
[secondaries' flushes](secondary-flushes.md), the [memory account](memory-account.md) and the [spool](tail-spool.md). No answer was wrong, and no data was lost.
The runs had four cores of an overloaded machine, so their times are no benchmark.

## What held

| Subject | Runs | Result |
|---|---|---|
| Damage before an upload | 7 cases on MinIO, and 7 on a directory store with copies. Files of 12 and 78 MB: a flipped bit in the first or the last part, a zeroed sector, truncation, deletion | No damaged file became an object. The shard rewound and wrote another. On MinIO, no incomplete multipart upload was left |
| Local files of secondaries | 3 runs of generated WAL (2.3 GB) with database copies, drops and truncations, and 4 of `pagestore bench`, on 128 MiB. Pauses of etcd and MinIO; flipped bits, truncation and deletion of those files; kills, promotions, splits, merges, moves, branches | 566,000 pages equalled the model at old and recent LSNs, and the benchmark had no wrong read. `verify` passed where it ran. A read of a damaged file rewinds its shard |
| A full disk | 30 s on a server with two primaries and two secondaries, in part with MinIO paused | Its primaries moved, and no read failed |
| Upgrade | 2 runs from 0.4.0 to this code, back, forward again, and the activation; one with branches and retention, one with local files of secondaries | No wrong page. The first had no summary before the activation, and 23 at its end |
| Many layers | 1,300 flushes of one shard with forced summaries and a database copy; then an empty disk, a split, a merge and a branch | Pages and an FSM leaf were unchanged at 66 LSNs. Covered layers were merged on the way. A repeated FSM read took 0.14 to 0.2 ms of CPU from 100 to 900 layers |
| PostgreSQL 15 | One seed of the random SQL workload, with a split, a merge, kills, a branch and deleted summaries | `export` equalled stock recovery at three LSNs. Retention did not advance in the 9 s that the run waited for it |
| Spool | 2 runs of 40 databases: SIGTERM, SIGKILL, and damage to half of the files. One had a disk cache of 64 MiB, which gives the spool 4 MiB | No failed read; planned stops took 1.3 s at most |
| Overload | 20 s with 100 MB/s of log offered to two servers of 128 MiB, with direct I/O and scans. 192 clients that each read 1,024 pages of 24 databases twice | No failed read. Memory peaked at 1.13 and 0.79 times the budget. In the first, the p99 of reads was 21 s |

## What failed

- [FSM reads time out after failovers on a small server](bugs/bug-fsm-reads-time-out-after-failover.md), also with 0.4.0.
- [A rewind forgets a pending flush request](bugs/bug-rewind-forgets-flush-request.md); 0.4.0 has the same code.

## Other observations

- The highest peak of memory was 1.16 times the budget of 128 MiB, in a run with faults.
- A restart leaves the local files of secondaries in the disk cache, where nothing can read them. They stay until an eviction.
- A secondary with such a file polls etcd ten times a second until its primary publishes, which a slow log can defer for an hour. After a load on 80 shards had ended, each server sent
  165 requests a second for the 30 s that were measured. Release 0.4.0 sent 110 to 250, because its write buffer stayed nearly full.
- A secondary whose flushes fail on a full disk does not drop its tail. The write buffer of that server reached twice its size.

## The changed tests

These judgements come from reading the tests. No defect was planted.

| Change | As strict? |
|---|---|
| `UndetectedOutageTest`: `scan_fetch_bytes` from 4 KiB to 1 KiB | Yes. The read-back now has four concurrent steps, so a round trip reads 4 KiB as before. The assertions are unchanged, and one requires that the fault precedes the release |
| The leaf of at most 20 bytes for each page | Yes. The bound remains for a leaf with a filter, and dense leaves have a lower one |
| `WarmReplicasDelayNoAppendOrRead` with `max_layer_count=8` | Yes, together with `WarmReplicasKeepTheirTails`, which has the former options and the same bound of 100 ms |
| `PromotedSecondaryIngestsItsDroppedTailAgain` | Yes. It still requires the dropped tail |
| `ReadsAboveTheRunningLimitOutlastOutageAndDelayNoCachedRead` | Yes. The limit is still 64 |
| `BacklogBoundsDeviceReadsAndSlowsWriterUntilItEnds`: 48 in place of 192 | Stricter for an idle loop. No test asserts the 192 reads of a saturated loop any more |
| `NewReadIsHedgedBesideABacklogOfSlowHedges`: 2.5 s in place of 300 ms | Weaker in its setup: it no longer shows that 64 reads hedge within 300 ms. Its expected failure is unchanged |
| `remove_stored_entries` clears the summaries | Yes. It imitates release 0.1.0, which had none |
| The storage model without `min_merge_bytes_per_second` | It no longer varies that rate, which is now a constant |

## Not tried

Damage to the output of a compaction or summary before its upload; a store that ignores checksums; devices with a limited throughput; data above 1 GB; several workers or partitions;
a real memory limit of a cgroup; a confirmed shortage of the spool's memory; a running compute; PostgreSQL 16 to 18; sanitizers.
