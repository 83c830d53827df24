# The bytes that shards write

## Problem

With a directory as the object store, each layer was written twice: to the disk cache, unsynced, and as a
copy to the store. 7 to 10 GiB of the first were dirty at the end of the main job, and writing them back
at once was more than the disk could take ([read-latency.md](read-latency.md#commits-that-fall-seconds-behind)).

## One copy

| Option | Outcome |
|---|---|
| Write straight into the store | Not built. A flush could not go on while the store is down, and a layer whose writer term has ended could be collected before it is rewritten |
| Write with direct I/O | Not built. Reads of new layers then wait for the device ([storage-layers.md](storage-layers.md)) |
| Write to the cache, link into the store, drop the cache's name at publication | Chosen. The life cycle of a file is unchanged, and its pages stay in the kernel's cache |

Each write to the cache now waits for its own writeback, with S3 too. That had failed before, with two
copies. The choice follows the device numbers of the two directories, so a store on a network file system
still gets a cache.

The main job on one shard at a fifth of its size and for 12 s, which is mostly its preload; three
alternating runs on a loaded VM (load average about 70). Written bytes are those of `/proc/PID/io`.

| Code | Shard server's bytes per byte of log | Dirty layer MB at the end | Archive per byte of log | Shard server CPU s | Log servers' CPU s |
|---|---|---|---|---|---|
| 9180add | 3.6, 4.2, 3.4 | 1,233; 1,742; 1,320 | 1.0 | 8.3, 10.8, 9.4 | 8.8, 10.2, 9.7 |
| One copy (d0d2b1e) | 1.6, 1.8, 1.7 | 0, 0, 0 | 1.0 | 7.7, 12.6, 7.2 | 9.4, 16.6, 9.0 |
| Also [compressed](layer-compression.md), with paced merges (0683cc9) | 1.1, 1.1, 1.2 | 0, 0, 0 | 0.57 | 9.6, 9.6, 9.2 | 14.5, 16.9, 13.4 |

The price is that repair has no second copy of a block, and uses the log. Both copies were on one disk
anyway. `--copy-local-objects` restores them, and the corruption tests run in both modes.

## Pacing of merges

A merge ran as fast as one thread can. It now takes a quarter of the time in which its inputs accumulated,
so about two more layers arrive meanwhile, and stops pausing when other merges wait or layers pile up.
Scans read 128 KiB at a time instead of 256, to halve the longest copy on an event loop. The effect of
either on latency has not been measured: the machine was never idle.

## Fanout

`steady.toml` at a quarter of its size for 180 s, both at the same time, on tmpfs. At a load average of
up to 157 the generator reached only 14 and 17 of 30 MB/s. Single runs.

| Fanout | Write amplification | Highest space amplification | Layers of all replicas at the end | Blocks per read that is no cache hit |
|---|---|---|---|---|
| 8 | 1.29 | 1.27 | 160 | 4.0 |
| 4 | 1.45 | 1.59 | 116 | 3.0 |

With a window of 30 s, history expires before a second tier forms. With 24 hours at 30 MB/s a shard has
about 26,000 flushes, so by calculation fanout 8 rewrites a byte five times and fanout 4 seven times. At
0.6 stored bytes for each byte of log, only 8 stays below 4. It remains the default, and
`--compaction-fanout` changes it.

## Steady state

[steady-state.md](steady-state.md) has the cause of what this section describes, and later runs. These are single runs of 240 s at 8% of its size, on tmpfs,
with two servers of two workers. The load average was between 90 and 500, so the generator reached 7 to 8
of 9.6 MB/s, and lag and latency mean nothing. No read was wrong or failed.

| Budget of a server | Write amplification | Highest space amplification | Layer MiB after the first minute | Archive MiB | Shard servers' resident MiB in the last minute |
|---|---|---|---|---|---|
| 2,048 MiB | 1.38 | 1.17 | 471 to 595, flat | 115 to 201, flat | 1,564 to 1,640 |
| 768 MiB | 1.34 | 1.95 | 511, rising to 945 | 166 to 444 | 1,456 to 1,464, of 1,536 |
| 768 MiB, retention paced | 1.03 | 1.79 | 448, rising to 1,102 | 159, rising to 773 | 1,421 to 1,526 |

**Retention appears to be limited by the free space map, not by compaction.** Each step images every changed FSM page
at an LSN that is a whole window old. The heap owners answer from their [index of updates](fsm-values.md)
if it reaches back that far, and otherwise replay each heap page: 4% of the lookups in the first row, 16% in
the second. A step that takes long leaves the next one further behind the index. Before that index
existed, and in a later run at 25% and a load average of up to 260, retention nearly stopped and reads timed
out.

**No run at 25% was flat**: in all four with the default fanout, at a load average above 100, the archive
started to grow after 60 to 110 s. I guessed that the index was too small, but the last run had 8,192 MiB,
and still 15% of its lookups were replayed and a step timed out. The index is maintained on low-priority
threads, which that load starves, and several runs had failovers. I have not separated these causes from a
defect; that needs an idle machine.

I tried to give these images the pacing of background reads, to protect other reads. Its many small round
trips made retention slower still (third row), so it was not committed.

The index leaves of replaced layers stayed cached until the cache was full, so memory kept growing for a
long time. A compaction now erases those of its inputs. That came after the runs in the table.
