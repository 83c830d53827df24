# A compute on a FUSE data directory

**Problem.** Computes keep no durable state, but no real PostgreSQL could run that way: a `mount` reads one fixed LSN and keeps its
writes on a local disk. PostgreSQL 15 has no extension point for its storage manager.

| Option | Result |
|---|---|
| A patched server, as Neon has | A fork for each major version, and WAL that our redo does not read. Not built |
| A preloaded library that intercepts file calls | Saves one request for each miss, but must track every libc entry point, and misses io_uring. Not built |
| `mount` with a synchronous `wal follow` | A cancelled commit returned success and showed an unreplicated row. The overlay is unbounded |
| **A FUSE data directory** | Needs no change to PostgreSQL. A cancelled commit stays blocked and invisible |

A prototype measured these medians in microseconds for 8 KB, with a server that answers from memory, on a loaded machine:

| Call | Local file | FUSE, same CPU | Other CPU, polling | Other CPU, sleeping |
|---|---|---|---|---|
| Read, hit in the kernel's cache | 2-3 | 2.7 | 2.7 | 2.1 |
| Read, one request | | 8.4 | 23 | 53 |
| Write with the writeback cache | 2 | 2.4 | 3.6 | 2.2 |
| Write and `lseek` without it | 2 | 16 | 47 | 103 |

Cached `select-only` ran at 43,000 transactions a second with the kernel's cache, and at 15,000 with `direct_io`. So relation files use the
writeback cache. Wakeups dominate a request, so the client's event loop reads the device and replies from the completion. The
prototype's threads and blocking calls cost two more wakeups.

## Local state

The prototype kept ordinary files and WAL segments in a real directory. Here the names are in memory, and every block is a checksummed
slot of one of three files. A damaged `pg_xact` is then detected like a damaged page, and no operation on a name touches the disk.
A local copy of the WAL would have added `max_wal_size`, 1 GB by default, to any cache size. Its few readers use the last 4 MiB in
memory, and otherwise the log, where a binary search of entries finds an LSN.

The prototype created every relation file as a hole, and started in 0.84 s with 10,000 tables. Sizes are now read at the first lookup of a
relation, and SLRU segments at their first read or a second later. That alone gains nothing, because the postmaster lists every directory to
remove temporary files. Its listings therefore omit the relations that are not loaded.

## The quota

The kernel discards a page whose writeback fails, so `ENOSPC` there would turn into stale reads. Temporary and unlogged files use `direct_io`, and
only their extension is refused. An index build cannot be recognized when its file is opened.

| Option for builds | Result |
|---|---|
| `direct_io` for every new relation | The prototype's bulk load took 16 s instead of 4 s |
| Replace the server at the quota | One statement would end every session. Kept as the last resort |
| **Fail the `getattr` that precedes a cached write** | The statement gets `ENOSPC`, and nothing is lost |

That refusal is late by the kernel's dirty pages: with a quota of 2 MiB and 125 GB of memory, builds failed after 79 and 163 MiB, and one of 24 MB
finished. A `max_bytes` on the mount's backing device might tighten that; it was not tried.

## First figures

Single runs, with PostgreSQL and a whole cluster on 4 CPUs of a machine with a load average above 60. They show only that nothing is far off.

| Measure | Result |
|---|---|
| First query after a kill, 300 MB | 0.25 s and 0.33 s |
| The same with 10,000 tables with primary keys | 0.81 s, 0.34 s and 0.37 s |
| Cold `pg_prewarm` of 270 MB | 710 MB/s; 340 MB/s with data checksums |
| `pgbench -i -s 20` with a cache of 32 MiB | 6.2 s; 8.2 s with data checksums |

Not tried: polling in the loop, `open_datasync` to save one request of each commit, comparisons on other threads, and direct I/O for the
cache file, which the kernel now caches a second time.
