# Readers of older WAL share a cache

**Problem.** A compute kept one response of the log. Three sessions that each read their own 4 MiB of `pg_wal` evicted it in turn, and moved over 4,000 MiB: each miss was a binary search and a fetch of 1 MiB, for one page. Lagging logical slots take that path.

| Option | Result |
|---|---|
| A cursor for each open file | PostgreSQL opens each segment anew, so each would start with a search. Not built |
| **The last 32 MiB of responses, by LSN** | A reader continues from the response that ends at its LSN. Three interleaved readers of 2 MiB need at most 15 responses for their 768 pages (`tests/compute/test_wal_readers.py`) |

The three sessions now move 20 MiB for their 12 MiB, in 0.14 s instead of 10 s. A stream of `wal serve` has one position, and still keeps one response.

## A replica's replay

**Problem.** A replica replayed at 0.11 of a stock standby's rate. Recovery reads `pg_wal` one page at a time, and each read was a FUSE request, because WAL segments have direct I/O.

| Option | Result |
|---|---|
| The kernel's cache for every read-only handle of a complete segment | A start fell from 5.9 and 5.4 s to 3.8 and 3.0 s. Rejected: `pg_basebackup` would get the bytes that are patched for recovery, and the bound of a truncation's LSN would miss the reads that the kernel answers |
| The same for the startup process only, with the bound raised to the segment's end at its opening | Not built: no page of a new file could be evicted for up to 16 MiB of WAL |
| **The startup process only, for the segment that follows what it has read. Each request raises the bound** | The bound is ahead by the kernel's read-ahead, at most 256 KiB |

Replay of 186 MB of inserts after a pause, with PostgreSQL 18 and the cluster on 4 CPUs of a loaded machine. One run each, so only the counts are reliable.

| For each MB of WAL | Before | After |
|---|---|---|
| Wake-ups of the event loop | 122 | 23 |
| Its CPU time, ms | 7.4 | 2.5 |
| Rate, MB/s | 61 | 139 |

The segment that is being received is still read by pages, so a replica that cannot follow at that rate lags by one or two segments, and then keeps up.

On an idle machine, in [three alternating runs](compute-read-loops.md#on-an-idle-machine), a replica's lag under `tpcb-like` with 32 clients was as follows. It keeps up with that load, so this does not measure the faster replay.

| Lag, ms | a232e011 | Its peer | 5b567c86 | Its peer |
|---|---|---|---|---|
| p50 | 0.6; 0.7; 0.6 | 0.2; 0.2; 0.3 | 0.5; 0.6; 0.6 | 0.3; 0.2; 0.3 |
| p99 | 3.2; 2.1; 3.8 | 1.2; 1.3; 1.0 | 1.9; 1.8; 2.4 | 0.9; 1.3; 1.6 |
