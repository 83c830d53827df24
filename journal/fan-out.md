# Polling, the leader's fan-out, and CPU placement with 32 workers

Each series ran on another VM with 32 Zen 3 vCPUs that ran nothing else, with `--seed 90417` and [the trace](latency-trace.md). Runs are single, so compare only within a series, and only large effects.
*Small* is a `*_journal_disk.toml` workload cut to 1 GiB and 8 s; its layers are in memory. Times are in ms. No read was wrong. The branch `placement-trials` has every variant with its switches.

## Polling and the client's compression

Small `main`, 8 shard workers in all, floors of 0.39 to 0.78 and 0.93 to 1.33:

| Series | Variant | Read p50; p99 | Commit p50; p99 | Server cores | Steal |
|---|---|---|---|---|---|
| 1 | Poll from a load of 12% | 0.21; 2.1 | 2.2; 12 | 16.8 | 0.5 |
| 1 | The same; from 40% | Both lost the rate | | | 12; 17 |
| 1 | Foreground threads never poll | 0.39; 4.1 | 5.6; 15 | 14.9 | 2.1 |
| 1 | No polling | 0.85; 6.7 | 7.0; 21 | 10.0 | 1.5 |
| 2 | 12%, and the client compresses on its loop | 0.50; 1.7 | 2.1; 5.0 | 16.8 | 0.04 |
| 2 | Foreground threads never poll | 0.47; 3.0 | 3.0; 8.3 | 15.1 | 0.3 |
| 2 | No polling, twice | 0.63; 2.3 and 0.67; 2.5 | 3.3; 6.8 and 3.4; 7.2 | 9.4, 9.6 | 0.04, 0.08 |
| 3 | 12%, **compression on another thread** | 0.18; 1.2 | 1.6; 6.2 | 16.6 | 0.08 |
| 3 | **From 40% down to 30%** | 0.19; 1.1 | 1.5; 4.5 | 11.6 | 0.01 |

Moving the compression took the client's loop from 96 to 67% load. The last run did not compress, which saves 0.2 ms, so the threshold costs a commit about that much. In series 7 it cost 0.5 ms with 4 workers a server, and nothing with 8.
Its cost for small commits, as of a synchronous standby, is not measured. `main.toml --scale 0.01` fell from 5.5 to 2.4 cores; there the leader works 270 us for each append of 1 KB.
**No threshold reaches 8 cores, because the work alone is 9.4.**

## Fan-out

With 2 workers a server, `main.toml` had a split read p99 of 1.3 to 1.7 and a commit p99 of 2.7 to 5.9 in series 3, but `whole_log.toml` held only 90 MB/s (series 4, steal 1.4).
With 8, about 28 workers subscribe, and a commit waited 3.7 ms for a quorum whose writes took 0.6. One job sent all 28 frames, and also held the followers' connections, which deliver nothing meanwhile.

Series 7, small `whole_log`, steal below 0.1 unless stated. An asterisk marks a p99 set by the first second, in which the writer caught up after the shard's division.

| Variant | Read p50; p99 | Split p99 | Commit p50; p99 |
|---|---|---|---|
| One job | 0.70; 4.7 | 6.8 | 3.3; 12 |
| Followers apart | 0.73; 6.5 | 9.0 | 1.9; 158* |
| **Followers apart, streams on up to 4 threads** | 0.31; 2.7 | 2.5 | 2.1; 340* |
| Followers apart, coalescing for workers without reads | 0.43; 3.1 | 3.3 | 1.9; 5.8 |
| All three, twice | 0.32; 2.8 and 0.30; 2.6 | 3.5, 2.9 | 2.0; 7.4 and 2.0; 6.8 |
| All, polling from 15% (steal 0.6) | 0.34; 4.5 | 6.0 | 2.1; 215* |
| All, 4 workers a server | 0.23; 2.3 | 3.0 | 1.9; 6.6 |
| The same, polling from 15%, at 4 more cores | 0.23; 2.4 | 3.1 | 1.4; 5.7 |
| Small `main` with 8, 4 and 2 workers a server | 0.36; 2.5, 0.33; 2.8, 0.17; 1.9 | 2.9, 2.3, 1.8 | 2.1; 5.4, 2.1; 6.0, 1.7; 4.3 |

That coalescing was in the transport (f1305a5c). The router's `FrameBatcher` does the same job, so it is not kept. The two were not compared.

## Placement: nothing gained

Only 17 CPUs can be reserved. With 28 active workers, loops wait for a CPU for about 1 core, and the leader's foreground threads for 0.6.

| Series | Variant; small `whole_log` unless stated | Read p99 | Steal |
|---|---|---|---|
| 6 | Unchanged, twice | 7.3, 18 | 1.3, 4.7 |
| 6 | Only pollers reserve; the others use the reservable CPUs, or all | 11, 23 | 1.5, 2.9 |
| 6 | Reservation from 12% load; polling from 20%; `SCHED_IDLE` background threads on all CPUs | 11; 29; 13 | 1.0; 1.8; 1.9 |
| 8 | Unchanged | 3.3 | 0.26 |
| 8 | 12 shared CPUs instead of 14, and 6 for foreground threads (403ba4a1, reverted) | 2.8 | 0.06 |
| 8 | Also reservation from 15% load | 3.1 | 0.20 |
| 8 | Also other loops only on the shared CPUs; with 4 workers a server | 5.3; 1.4 | 0.83; 0.03 |
| 8 | Small `main`: 403ba4a1; with the last two changes | 2.0; 1.5 | 0.01; 0.04 |

I took the last rows for a gain, and built that confinement (36929841). At full size on a slow disk (series 9; steal below 0.2) the shared CPUs saturated, and the foreground threads waited for 2 to 4 cores in the two `whole_log` runs, so it is not kept:

| Workload | MB/s | Split read p99 | Commit p50; p99 | Mean disk write |
|---|---|---|---|---|
| `whole_log.toml`, 16 s | 127, catching up | 22 | 2,015; 4,063 | 1.5 |
| `main.toml`, 16 s | 120 | 6.5 | 36; 184 | 5.5 |
| `whole_log_360.toml`, 9 s | 205 | 47 | 6,619; 7,859 | 0.9 |

That series has no control. Before any of these changes, on another slow disk (series 5), the three had a split read p99 of 27, 34 and 91, and the last held 209 MB/s.

## What remains

- More workers cost latency. Most of a slow read is the wait for its LSN, 1.4 ms, while sending threads wait for a CPU.
- At 360 MB/s no server loop exceeds 70%, but the shared CPUs, which also run the generator's 3 cores, are saturated while reserved ones are half idle.
- Steps of 30 to 50 ms occur on log and shard loops in most runs with partitions. Their cause is unknown.
- The generator's loop is 65 to 85% busy. Its lateness and the replies are about 0.5 ms of a slow read; its profile is flat.
- TLS is about 12% of a shard loop, spread over many functions. I left it.
