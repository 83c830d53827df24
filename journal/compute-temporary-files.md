# Temporary files in the kernel's cache, and VACUUM's ring

**Problem.** Against stock PostgreSQL with a synchronous standby, a sort that spills ran at 0.15 times the speed, a temporary table at 0.10, and `VACUUM` at 0.3.
Temporary files used direct I/O, so that the quota could refuse a write: a sort made 52,000 requests of 8 KB, and half of the compute's CPU time was in epoll and replies.
Each turn of VACUUM's ring flushes the WAL, which is a replicated commit here.

## Temporary files

| Option | Result |
|---|---|
| Direct I/O | The quota is exact. One request for each read and write |
| A symbolic link to a local directory | No FUSE at all, but no quota either, and temporary tables share the directories of other relations. Not built |
| The kernel's cache, and refuse all cached files above the quota | The first prototype. The refusal is a failed `getattr`, which also precedes a seek, so it failed reads of other sessions' temporary tables |
| **The kernel's cache, and refuse only a file that has grown above the quota** | See below |

`python3 -m bench.compute_speed --workload statements --scale 10`, PostgreSQL 18, three alternating runs on 4 CPUs of a loaded machine; seconds:

| Statement | Direct | Cached | Stock with a standby, one run |
|---|---|---|---|
| Sort of 100 MB | 1.52; 2.12; 1.80 | 0.74; 0.92; 0.80 | 0.67 |
| Fill and scan a temporary table of 130 MB | 2.09; 3.17; 4.80 | 0.63; 0.70; 0.76 | 0.50 |

**Cost.** The refusal is late by the kernel's dirty pages: the prototype stopped a statement at 490 MiB of a quota of 400. A file that is opened with less than 256 MiB
of free quota therefore keeps direct I/O. A temporary table that has grown above the quota cannot be read until the usage falls, or it is truncated.

**Left.** PostgreSQL closes a file before it removes it, and a close writes it back, so each temporary byte still passes the compute once. Unlogged tables keep direct I/O.

## VACUUM's ring

An earlier trial on PostgreSQL 18, with pages that needed no images, took 14 to 15 s with a ring of 256 kB (5,400 flushes), 3.7 to 3.9 s with 2 MB, and 2.2 to 2.5 s with 32 MB.
The default is now 32 MB, which PostgreSQL limits to an eighth of `shared_buffers`. In the runs above, where images dominate, 130 MB took 2.04, 2.31 and 5.37 s before, and 0.93, 2.56 and 1.58 s after.

An option would override the user's `ALTER SYSTEM` and `postgresql.conf`. So that file includes the default in its first line. PostgreSQL 15 has no such setting, and keeps 256 kB.
