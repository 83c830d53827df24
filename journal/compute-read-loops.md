# Pages leave the event loop of commits

**Problem.** One event loop served a compute's commits, scans and misses. A cold scan took 2.1 to 2.6 ms of it for each MB, which limits any machine to about 430 MB/s, and commits waited behind that work.

All figures are for a scan of 200 MB after a restart, with PostgreSQL 18, its data checksums and the whole cluster on 4 CPUs of a machine with a load average of 40 to 100. Only the counts and CPU times mean anything there.

| Share of the loop's time | Work |
|---|---|
| 12% | Data checksums: three for each page with hints, in SSE2, which cannot multiply 32-bit words |
| 11% | Hints: two passes and a hash table for each page |
| 7% | Copies of pages in user space |
| 12% | TCP, TLS and CRCs, with reading each page back from the cache file |
| 3% | The detector of sequential reads: 128 lookups for each request |
| Most of the rest | Replies to the kernel, and wake-ups |

## Options

| Option | Result |
|---|---|
| A second mount for `pg_wal`, with its own loop | Not built. Eviction, hints, saved files and the lease all read the WAL's state, and would need locks |
| A cache for each loop, divided by stripe | Not built. The kernel has one queue, so a thread would still have to read and forward each request |
| **One loop keeps all state and touches no page; others do the work that grows with bytes** | Below |
| A kernel read-ahead of 1 MiB, by `read_ahead_kb` | Wake-ups fell from 7.8 to 4.5 for each MB, and the loop's time did not (0.66 and 0.72 ms). It needs root, so it is not set |

- Reads of more than 8 outstanding pages go to up to four loops with their own connections, which also set the checksums. They start on demand, and copy the first loop's route, so they need no controller.
- Hints are set on a thread pool, from an immutable snapshot of `pg_xact`, in one pass.
- Replies of 64 KiB or more are written by that pool.
- Pages that are read ahead stay in memory until their first read. Consecutive slots of the cache file are read with one call.
- The first read of each fetch continues the read-ahead, so the detector runs only at a miss. The window doubles up to 4 MiB, and up to 32 MiB, or two stripes, while the reader waits for the store.

## Result

| For each MB | Before | After |
|---|---|---|
| Cold scan: CPU time of the first loop, ms | 2.55; 2.11; 2.54 | 0.62; 0.66; 0.72 |
| Of the other loops; of the pool | 0 | 0.9 to 1.2; 1.1 to 1.2 |
| Wake-ups of the first loop; of the other threads | 6.5 to 7.1; 3 | 6.7 to 8.2; 21 |
| Scan of the cache file: CPU time of the first loop; of the pool, ms | 0.60; 0 | 0.24 to 0.35; 0.23 to 0.39 |
| Reads of the cache file in a cold scan; in a scan of that file | 122; 122 | 0; 8 |

The changes were measured together. The last row is counted from the code, and its 0 is tested. The first loop now allows about 1.5 GB/s. **The process uses 20 to 30% more CPU time in all,** because a page passes through three cores' caches.
Setting the hints in the loop that receives the page would save one copy and one checksum; that is not built.

**A commit has nothing left to remove here.** With one client it takes 2 FUSE requests, 15 system calls and 2 wake-ups, and only 6 calls are on its path: a poll, a read and a send in each direction.
`wal_sync_method=open_datasync` would save the second request, which overlaps the network anyway, and would make each write of full WAL buffers wait for the log.

**Writes are still on the first loop.** A load of 190 MB took 2.4 and 3.1 ms of it for each MB, and 4.2 and 5.4 ms with a cache of 32 MiB, mostly in copies and CRCs. The cluster took 26 to 42 ms, so that was left.

**A bug that this exposed.** A clean stop replaces the pages whose last comparison has failed. It missed a page whose first comparison was still running, which takes 11 s if another page of its batch has just been reported.
The verifier had been too slow to report that early in the test. Such pages now count as suspects.

## On an idle machine

Three alternating runs on a VM with 32 EPYC vCPUs and PostgreSQL 18, with [the manual's commands](../docs/performance.md#compute). The peer is stock PostgreSQL with a synchronous standby, and ran just before each compute.
Steal was 0.61, 1.8 and 0.44 s in the runs of a232e011, and 0.30, 0.51 and 1.5 s in those of 5b567c86; each took 93 to 105 s. The latter has every other change too.

| | a232e011 | Its peer | 5b567c86 | Its peer |
|---|---|---|---|---|
| Cold scan, MB/s | 369; 360; 372 | 3,002; 2,784; 2,977 | 740; 723; 659 | 2,638; 2,985; 2,937 |
| Repeated scan after a restart, s | 0.38; 0.40; 0.42 | 0.05; 0.05; 0.04 | 0.27; 0.29; 0.36 | 0.04; 0.06; 0.05 |
| Base backup, s | 1.40; 1.45; 1.45 | 0.12; 0.15; 0.15 | 1.17; 1.25; 1.41 | 0.13; 0.14; 0.14 |
| Cache miss, p50, us | 311; 304; 296 | | 246; 250; 325 | |
| First query after a kill, s | 0.24; 0.25; 0.25 | | 0.27; 0.24; 0.30 | |
| Sort that spills, s | 0.45; 0.40; 0.45 | 0.34; 0.40; 0.38 | 0.35; 0.54; 0.41 | 0.31; 0.32; 0.45 |
| Fill and scan a temporary table, s | 0.62; 0.64; 0.68 | 0.42; 0.53; 0.56 | 0.61; 0.80; 0.76 | 0.38; 0.50; 0.62 |
| `VACUUM` after a restart, s | 0.49; 0.42; 0.45 | 0.31; 0.43; 0.39 | 0.37; 0.44; 0.52 | 0.35; 0.44; 0.47 |

**The cold scan is 1.8 to 2.0 times as fast,** but has only a quarter of the peer's rate, and half of what the first loop allows. Its present limit was not traced.
The repeated scan and the base backup are faster in each pair. The other ranges overlap; the temporary table is slower in two pairs.

## Lookups

The kernel serializes the lookups of a directory, and the first one of a relation read its size from a shard. So one slow shard blocked every new name of a database.

| Option | Result |
|---|---|
| `FUSE_PARALLEL_DIROPS` | libfuse 3.14 cannot request it, and a creation would still wait for every lookup |
| A provisional node, whose opening waits and then returns `ESTALE` | Not built. The list of forks is a superset, so `O_EXCL` could fail for a file that does not exist |
| **Read all sizes in the background after the mount** | A lookup waits only before that has ended, or after it has failed. It costs about 40 bytes of memory for each fork |

An unlogged relation after a crash still reads its init fork in its first lookup.

## The kernel's limit of dirty pages

A FUSE mount may hold 1% of the machine's threshold of dirty pages. With that limit lowered from 230 MB to 8 MB, as on a machine with 4 GB, a sort that spills 200 MB took 1.54 s against 1.55 s.
The limit also bounds the excess over `--local-data-mib`, so it stays.

## Base backups

**Wrong guess:** that a backup had become 0.5 s slower by waiting for full-page images. That wait is under 0.1 s. With data checksums, a copy bypasses the kernel's cache, so each of its reads of 32 KB is a request: 39 wake-ups and 1 ms for each MB.
The other 0.35 s were the uncached files of the template databases, one request at a time. A copy now reads ahead from its first miss. With all other changes, a backup takes [0.04 to 0.23 s less](#on-an-idle-machine). The requests of 32 KB remain.
