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
