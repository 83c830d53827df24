# The main job after one durable write, cheaper reads and partitions

The steps have their own entries: [one durable write](one-durable-write.md), [device bytes](device-bytes.md), [background jobs](background-jobs.md), [read cost](read-cost.md), [partitions](partitions.md) and [fan-out](fan-out.md). This one measures their sum.

Each series ran on its own idle VM with 32 Zen 3 vCPUs and one disk, with `--seed 90417`, for the full 30 s and without the trace. No read failed or was wrong. Rows are in the order of execution, and times are in ms.
Floors are those of reads and commits. *Write* is the disk's mean write latency, including the load phase; *WA* is the shards' write amplification. Runs with 4 workers used a copy of the workload with `shard_workers = 4`, which 2170e66b then made the default.

## Against a11b5e12

*Old* is a11b5e12 with its 2 workers a server; *8* and *4* are the worker counts of 59f664e7, whose default was 8.

| Workload | Variant | MB/s | Read p50; p99 | Split p99; longest | Commit p50; p99 | Floors | Split duration | Cores | WA | Steal | Write |
|---|---|---|---|---|---|---|---|---|---|---|---|
| main | Old | 120 | 0.25; 4.9 | 10; 20 | 2.9; 15 | 0.52; 1.1 | 63 | 17.5 | 1.5 | 0.54 | 0.29 |
| whole_log | Old | 114 | 5.6; 72 | 78; 320 | 5,177; 8,179 | 0.46; 0.96 | 724 | 13.8 | 1.2 | 0.05 | 0.24 |
| main | 8 | 120 | 0.38; 3.0 | 6.5; 12 | 2.3; 12 | 0.44; 1.1 | 28 | 14.1 | 1.2 | 0.06 | 0.36 |
| whole_log | 8 | 120 | 0.36; 2.6 | 3.4; 10 | 2.9; 21 | 0.36; 0.94 | 32 | 11.9 | 1.2 | 0.02 | 0.53 |
| main | 4 | 120 | 0.30; 2.2 | 3.4; 9.4 | 2.0; 6.7 | 0.38; 0.86 | 16 | 14.9 | 1.1 | 0.10 | 0.30 |
| whole_log | 4 | 120 | 0.25; 3.0 | 11; 17 | 1.9; 6.0 | 0.38; 0.86 | 19 | 12.4 | 1.2 | 0.03 | 0.29 |
| main | Old | 120 | 0.22; 3.0 | 5.3; 11 | 2.1; 18 | 0.42; 1.1 | 43 | 17.6 | 1.4 | 0.10 | 0.28 |
| whole_log | Old | 124 | 4.2; 102 | 178; 226 | 2,654; 5,568 | 0.42; 0.92 | 258 | 14.5 | 1.3 | 0.01 | 0.28 |
| main | 8 | 120 | 0.36; 2.4 | 3.2; 8.2 | 5.6; 28 | 0.44; 0.99 | 36 | 12.5 | 1.1 | 0.05 | 0.86 |
| whole_log | 8 | 120 | 0.35; 3.6 | 4.0; 9.6 | 5.6; 27 | 0.46; 0.90 | 33 | 11.8 | 1.2 | 0.03 | 0.82 |
| main | 4 | 120 | 0.31; 2.2 | 3.3; 10 | 2.1; 6.3 | 0.47; 0.93 | 17 | 14.6 | 1.0 | 0.09 | 0.31 |
| whole_log | 4 | 120 | 0.22; 2.6 | 3.3; 16 | 2.9; 28 | 0.41; 0.85 | 29 | 13.0 | 1.1 | 0.06 | 0.73 |
| main | Old | 120 | 0.18; 2.8 | 3.7; 12 | 2.1; 24 | 0.43; 1.0 | 81 | 17.7 | 1.5 | 0.01 | 0.36 |
| whole_log | Old | 118 | 6.0; 145 | 97; 295 | 4,719; 6,666 | 0.44; 0.98 | 296 | 12.9 | 1.1 | 0.03 | 0.30 |
| main | 8 | 120 | 0.38; 2.8 | 4.5; 12 | 5.5; 29 | 0.40; 1.0 | 33 | 13.0 | 1.2 | 0.19 | 0.83 |
| whole_log | 8 | 120 | 0.38; 3.2 | 5.1; 17 | 2.4; 18 | 0.40; 0.90 | 29 | 13.2 | 1.2 | 0.05 | 0.42 |
| main | 4 | 120 | 0.31; 2.4 | 3.3; 9.9 | 2.1; 6.5 | 0.42; 1.1 | 21 | 14.4 | 1.0 | 0.11 | 0.33 |
| whole_log | 4 | 120 | 0.54; 12 | 9.0; 18 | 5.6; 274 | 0.41; 1.0 | 27 | 14.9 | 1.2 | 1.5 | 0.54 |
| larger_than_memory | 59f664e7 | 19 | 3.6; 8,389 | 66; 137 | No sample | 0.38; 0.94 | 1,670 | 9.4 | 15 | 0.18 | 2.8 |

`redo_speed` ran in each round on the same 1,221,225 records of PostgreSQL 15's pgbench: 0.79, 0.74 and 0.80 CPU seconds before, and 0.79, 0.82 and 0.75 after. The medians are equal; the insert stage is 7% slower. Its output was not compared.

### Regressions

- **The median read of `main.toml` rose from 0.18-0.25 to 0.30-0.31**, and to 0.36-0.38 with 8 workers. It grows with the worker count, as in [fan-out.md](fan-out.md). The higher polling threshold may add to it; these runs do not separate the two.
- With 8 workers, `main.toml` had a commit p50 of 5.5 in two runs, against 2.1 to 2.9. Every run of the new code with writes above 0.8 ms has that median. It wrote less than the old code, 33 to 38 GB against 40, so bytes do not explain the slower writes.
- The longest read of any shard in `main.toml` was 43, 19 and 35 with 4 workers, against 33, 20 and 15. In the `whole_log.toml` run with steal it was 262.
- **`larger_than_memory.toml` is probably slower.** Release 0.2.1 held 27, 35 and 40 MB/s at a write amplification of 2.5 to 2.9, on another VM. This run is single, on slow writes, and has no control.
  The disk took 54 GB, and the report has no commit latency, presumably because the writer never left the backlog of the warm-up.
  Background work that is left from the load, such as building the [newest-version cache](newest-version-cache.md), would explain the amplification, but was not profiled.

### What limits the result

Beside `main.toml` with 4 workers, the bare server itself has a read p99 of 2.1 to 2.5 and a commit p99 of 4.4 to 4.9. Both exceed the targets; pagestore is at 1.3 to 1.6 times them.

## 8 against 4 workers, on a slow disk

Commit 03daf73f. Five of the twelve planned runs were skipped for time.

| Workload | Workers | MB/s | Read p50; p99 | Split p99; longest | Commit p50; p99 | Floors | Split duration | Cores | WA | Steal | Write |
|---|---|---|---|---|---|---|---|---|---|---|---|
| whole_log | 8 | 104 | 0.41; 303 | 21; 79 | 7,209; 11,403 | 0.56; 1.4 | 78 | 10.3 | 1.7 | 0.36 | 2.3 |
| main | 8 | 120 | 0.56; 15 | 6.0; 11 | 319; 2,294 | 0.50; 1.1 | 235 | 12.7 | 1.6 | 0.71 | 2.8 |
| whole_log | 4 | 123 | 0.38; 13 | 4.9; 8.6 | 11; 1,786 | 0.46; 1.1 | 30 | 13.8 | 1.1 | 1.3 | 1.1 |
| main | 4 | 120 | 0.38; 3.5 | 4.9; 9.3 | 4.6; 42 | 0.44; 1.1 | 28 | 14.6 | 1.0 | 0.47 | 0.97 |
| whole_log | 8 | 120 | 0.81; 40 | 45; 71 | 2,851; 5,702 | 0.45; 1.1 | 49 | 14.8 | 1.7 | 1.1 | 2.6 |
| main | 8 | 77 | 3.5; 598 | 43; 100 | 7,930; 11,625 | 0.54; 1.2 | 102 | 9.8 | 1.9 | 6.2 | 2.9 |
| whole_log | 4 | 90 | 3.3; 37 | 21; 76 | 5,636; 9,825 | 0.94; 1.8 | 100 | 9.7 | 0.8 | 9.3 | 1.5 |

These runs decided for 4. On the fast disk above, 4 is also better for `main.toml`, but 8 had the lower split p99 in two of three rounds of `whole_log.toml`, and the difference in write amplification almost vanished.

Not repeated: `whole_log_killed.toml`, `steady.toml`, `bench.synchronous_standby` and `bench.wal_ingest`.

## Early frames, against 54e35782

The same method, on a VM with a slow disk. *Old* is 54e35782. *New* is 271b3e46, with [early frames](early-frames.md), [sliced ingest](sliced-ingest.md), [the reconciler](reconciler.md) and [a wakeup without a lock](machine-interference.md).
*Pool* is New with `kMaxInlineStreamBytes = 0`, so that threads send the frames. No read failed or was wrong.

| Workload | Variant | MB/s | Read p50; p99 | Split p99; longest | Commit p50; p99 | Floors | Split duration | Cores | Steal | Write |
|---|---|---|---|---|---|---|---|---|---|---|
| main | Old | 120 | 0.29; 15 | 4.7; 10 | 29; 1,245 | 0.43; 0.88 | 37 | 12.7 | 0.81 | 2.4 |
| main | New | 120 | 0.28; 2.1 | 3.8; 9.4 | 4.3; 42 | 0.44; 1.3 | 21 | 13.9 | 0.31 | 0.78 |
| main | Pool | 120 | 0.32; 2.7 | 6.5; 22 | 3.9; 44 | 0.43; 1.0 | 21 | 14.4 | 0.19 | 0.97 |
| whole_log | Old | 123 | 0.26; 19 | 12; 54 | 6.4; 1,901 | 0.44; 1.0 | 31 | 13.9 | 0.41 | 1.1 |
| whole_log | New | 120 | 0.21; 3.4 | 2.5; 6.2 | 9.3; 90 | 0.41; 1.0 | 38 | 12.4 | 0.39 | 1.2 |
| main | Old | 120 | 0.32; 3.5 | 3.3; 7.1 | 4.4; 49 | 0.43; 0.96 | 20 | 13.6 | 0.30 | 1.0 |
| main | New | 120 | 0.27; 2.5 | 2.1; 6.8 | 5.4; 75 | 0.42; 0.96 | 18 | 14.1 | 0.13 | 1.2 |
| main | Pool | 120 | 0.33; 2.8 | 5.2; 11 | 6.5; 52 | 0.43; 1.0 | 33 | 14.5 | 0.52 | 1.3 |
| whole_log | Old | 123 | 0.31; 72 | 6.9; 13 | 9.1; 1,294 | 0.46; 1.1 | 17 | 13.0 | 0.67 | 1.3 |
| whole_log | New | 122 | 0.26; 93 | 1.6; 5.1 | 7.6; 844 | 0.43; 0.85 | 35 | 13.3 | 0.09 | 1.2 |
| main | Old | 120 | 0.29; 2.9 | 4.4; 7.7 | 13; 59 | 0.41; 1.0 | 28 | 12.9 | 0.22 | 1.7 |
| main | New | 120 | 0.30; 2.0 | 2.9; 5.5 | 4.8; 24 | 0.41; 1.2 | 21 | 14.1 | 0.48 | 0.88 |
| main | Pool | 120 | 0.33; 77 | 103; 115 | 9.1; 143 | 0.45; 1.7 | 174 | 14.4 | 1.2 | 1.5 |
| whole_log | Old | 124 | 0.35; 156 | 11; 29 | 13; 2,130 | 1.9; 1.3 | 26 | 14.2 | 0.14 | 1.5 |
| whole_log | New | 123 | 0.23; 39 | 7.4; 51 | 18; 1,475 | 0.63; 1.1 | 91 | 13.2 | 0.10 | 1.6 |

The split read p99 fell in all six pairs. Pool is worse than Old in each round, so early frames gain nothing there unless the loop sends them.
The commit latency of `main.toml` follows the disk's, and shows no gain. Five of the six runs of `whole_log.toml` began with 4 to 7 s of backlog, presumably from the shard's division in the warm-up.

Single runs; the first three are on the VM above, as is each row of New:

| Workload | Commit | MB/s | Read p99; longest | Commit p99 | Failed reads | Steal | Write | Note |
|---|---|---|---|---|---|---|---|---|
| whole_log_360 | New | 206 | 25; 1,024 | 15,729 | 0 | 0.11 | 1.4 | |
| failover | New | 120 | 2.2; 37 | 127 | 0 | 0.02 | 1.3 | Longest commit at the leader's pause: 102 |
| failover | Old | 118 | 6,554; 10,084 | 1,802 | 0 | 0.38 | 1.3 | The same: 322 |
| failover | Old | 117 | 3,211; 4,894 | 3,113 | 0 | 1.9 | 1.5 | 355 |
| failover | a4a777bc | 114 | 11,141; 14,031 | 3,736 | 0 | 0.30 | 1.0 | 105 |
| whole_log_killed | New | 120 | 6.3; 33 | 109 | 0 | 0.52 | 1.4 | Longest read at the kill: 18 |
| whole_log_killed | Old | 124 | 32; 63 | 1,966 | 0 | 0.86 | 2.4 | The same: 13 |
| whole_log_paused | New | 123 | 121; 163 | 1,458 | 0 | 0.63 | 1.3 | Read p99 in the second of the resumption: 1.8 |
| whole_log_paused | a4a777bc | 123 | 244; 329 | 2,163 | 0 | 0.62 | 1.2 | The same: 96 |
| whole_log_paused | Old | 123 | 100; 140 | 1,524 | 0 | 0.93 | 1.1 | 113 |
| larger_than_memory | New | 24 | 10,093; 11,225 | 30,432 | 56,405 | 0.08 | 3.4 | WA 9.7 |
| larger_than_memory | Trial of [delta runs](delta-runs.md) | 33 | 6,291; 8,059 | 26,792 | 0 | 0.56 | 0.8 to 4.8 | WA 8.2; default seed |
| larger_than_memory | Old | 25 | 2,015; 6,530 | 29,316 | 16,265 | 1.2 | 3.1 | WA 11 |
| fleet-restart | a4a777bc | 33 | 6,291; 30,382 | 26,477 | 51 | 0.08 | 0.51 | Appends timed out; restarts took 12 to 32 s |
| main | a4a777bc | 120 | 4.5; 28 | 21 | 0 | 0.64 | 0.59 | Split p99 8.3 |
| main | Old | 120 | 8.8; 63 | 340 | 0 | 1.9 | 1.3 | Traced and profiled |
| whole_log | Old | 52 | 215; 773 | 20,048 | 0 | 13 | 1.5 | Traced and profiled |

### Regressions and open stalls

- **`larger_than_memory.toml` failed 56,405 reads as overloaded**, against 16,265 and, in the first series above, none. Each run had another VM and a saturated disk, so a regression is possible but not shown.
- **The split of `whole_log.toml` takes 35 to 91 instead of 17 to 31**, longer in each pair. It was not traced.
- **`main.toml` uses 0.5 to 1.2 more cores**, all in the shard servers. Early frames add a confirmation, and faster commits give smaller batches; these runs do not separate the two.
- The stall of `failover.toml` starts at the restart of the third or fourth shard server, in both versions. Those runs made 3.2 to 4.9 catch-up passes, and the good one 1.6. No change after a4a777bc addressed it, or the stall at the resumption.
- In `fleet-restart.toml`, commits that were scheduled in the first second already had a p99 of 50 s. Old has no such run.
- **`fleet.toml` is slower.** One run of 10 s each on another VM, Old and then New: 39 and 35 MB/s, a read p99 of 9.1 and 41, a commit p99 of 217 and 3,506, and 8.5 and 12.5 cores in the shard servers.
  Steal was 0.02 and 0.31, writes took 0.5, and no read failed. I suspected [the spool](tail-spool.md), but [later runs](commit-tail.md#the-regressions) repeated neither the latencies nor that cause.

## The release

Two series, each on its own VM, in the order of execution. No read failed or was wrong.

| Workload | Commit | MB/s | Read p50; p99 | Split p99; longest | Commit p50; p99 | Floors | Split duration | Cores | Steal | Write |
|---|---|---|---|---|---|---|---|---|---|---|
| main | 15caa1a | 120 | 0.19; 13 | 10; 14 | 15; 217 | 0.59; 0.84 | 65 | 17.6 | 0.03 | 1.0 |
| whole_log | 15caa1a | 114 | 2.5; 188 | 129; 139 | 3,342; 5,505 | 0.41; 0.90 | 326 | 13.5 | 0.01 | 0.70 |
| main | c2c391bc | 120 | 0.29; 2.3 | 3.0; 6.8 | 5.3; 135 | 0.40; 0.93 | 26 | 14.3 | 0.17 | 0.89 |
| whole_log | c2c391bc | 123 | 0.22; 24 | 2.1; 5.0 | 12; 1,950 | 0.43; 0.88 | 67 | 13.2 | 0.06 | 1.3 |
| main | 15caa1a | 120 | 0.19; 8.7 | 17; 25 | 13; 221 | 0.40; 0.91 | 47 | 17.0 | 0.07 | 0.86 |
| whole_log | 15caa1a | 116 | 4.1; 111 | 73; 115 | 2,884; 4,850 | 0.41; 0.86 | 275 | 12.2 | 0.01 | 1.1 |
| main | c2c391bc | 120 | 0.27; 1.5 | 1.6; 5.9 | 4.5; 34 | 0.37; 0.95 | 22 | 13.7 | 0.09 | 0.87 |
| whole_log | c2c391bc | 123 | 0.23; 28 | 1.3; 4.5 | 7.0; 1,212 | 0.45; 0.95 | 27 | 13.3 | 0.07 | 1.2 |
| main | 15caa1a | 118 | 0.17; 23 | 25; 32 | 451; 1,278 | 0.48; 1.0 | 86 | 15.7 | 0.01 | 1.4 |
| whole_log | 15caa1a | 84 | 2.9; 118 | 42; 244 | 4,522; 9,661 | 0.46; 0.86 | 621 | 12.1 | 0.02 | 0.87 |
| main | c2c391bc | 120 | 0.28; 1.5 | 1.4; 4.0 | 10; 57 | 0.42; 1.0 | 56 | 12.7 | 0.09 | 1.4 |
| whole_log | c2c391bc | 123 | 0.24; 4.1 | 1.9; 9.1 | 7.6; 852 | 0.46; 0.87 | 19 | 13.1 | 0.51 | 1.1 |
| main | 54e35782 | 120 | 0.59; 8.1 | 8.3; 15 | 8.6; 348 | 0.50; 1.0 | 36 | 14.6 | 1.8 | 0.89 |
| whole_log | 54e35782 | 115 | 0.25; 141 | 6.1; 14 | 6.7; 2,064 | 0.64; 1.1 | 16 | 12.2 | 0.09 | 1.5 |
| main | feb4559a | 120 | 0.29; 1.7 | 1.5; 4.5 | 4.2; 34 | 0.43; 1.1 | 26 | 13.9 | 0.27 | 0.80 |
| whole_log | feb4559a | 123 | 0.25; 57 | 2.0; 5.6 | 5.6; 1,262 | 0.54; 1.0 | 19 | 12.6 | 0.03 | 1.0 |
| main | 54e35782 | 120 | 0.33; 3.3 | 6.1; 15 | 4.4; 180 | 0.44; 1.0 | 26 | 13.7 | 0.33 | 0.93 |
| whole_log | 54e35782 | 120 | 0.23; 3.8 | 3.4; 7.9 | 6.9; 104 | 0.49; 1.1 | 21 | 12.7 | 0.12 | 1.0 |
| main | feb4559a | 120 | 0.29; 1.7 | 1.6; 13 | 4.5; 58 | 0.45; 0.80 | 21 | 13.1 | 0.11 | 0.90 |
| whole_log | feb4559a | 127 | 0.22; 10 | 0.93; 5.0 | 6.9; 2,359 | 0.44; 0.90 | 22 | 12.7 | 0.04 | 1.3 |
| main | 54e35782 | 120 | 0.29; 2.9 | 2.4; 6.2 | 3.0; 56 | 0.46; 0.86 | 23 | 13.8 | 0.08 | 0.98 |
| whole_log | 54e35782 | 122 | 0.30; 7.0 | 8.1; 18 | 4.8; 120 | 0.41; 1.4 | 24 | 13.4 | 0.04 | 1.2 |
| main | feb4559a | 120 | 0.27; 1.2 | 0.99; 2.7 | 5.9; 29 | 0.42; 1.0 | 28 | 13.4 | 0.04 | 1.1 |
| whole_log | feb4559a | 126 | 0.22; 2.9 | 4.2; 12 | 9.0; 991 | 0.48; 1.1 | 23 | 12.6 | 0.36 | 1.3 |

[The manual](../docs/performance.md) has the single runs of other workloads that followed each series.

### Regressions of the release

None was traced, and none was undone.

- **The commit p99 of `whole_log.toml` is 8 and 23 times that of 54e35782 in two pairs**, and lower in the third. All six new runs exceed 120 MB/s, so they began with a backlog, and the commit p99 of the 5 s from the split was 8 to 219.
  54e35782 had such a backlog in all three runs of the previous series, so these runs do not show whether the code or the disk causes it. Its read p99 of the whole run was also lower in one pair.
- **`fleet.toml` is slower than at 54e35782**: a read p99 of 49 against 10, a commit p99 of 1,327 against 238, and 11.9 against 8.2 cores in the shard servers. Of the three pairs so far, two have this result,
  and [one](commit-tail.md#the-regressions) had equal latencies; the shard servers used more cores in all three. The new code ran second here, and its generators' send delay had a p99 of 10.5 against 1.2, so the machine lacked CPU. A profile of the shard servers is the next step.
- **Against 15caa1a, the main job's median read is 0.28 instead of 0.19**, and the log servers take 4.4 instead of 1.7 GiB. 54e35782 already has both.
- `fleet-restart.toml` failed 277 reads, against 51 at a4a777bc, on different VMs. The first errors were timeouts of shards that had not reached the LSN.
- Cold reads at saturation are 26,000/s on 1.1 cores, against [30,000 for each core](earlier-figures.md#reads-of-one-server) on another VM.
- `failover.toml` had a longest commit of 1,934 during the restarts of log servers, against 303 at 271b3e46 and 834 at 3406a9fd, each on another VM.

`bench.compute_failover` gave no result at feb4559a: the run's timeout of 130 s ended it, and whether it was slow or stuck is unknown.
Not run: the comparison with 058c2c0, `bench.compute_speed`, `whole_log_360.toml`, and `larger_than_memory_steady.toml` with paced builds.
