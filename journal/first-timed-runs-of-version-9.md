# First timed runs of version 9

Summary layers, the compute's changes and the archive's pipeline were chosen by counts on a loaded machine. These runs time them against release 0.4.0 (ef6f69b9).

Each comparison had an otherwise idle VM with 32 AMD EPYC vCPUs, 128 GiB of memory and one disk for all nodes. The two commits alternated three times, the release first, without a warm-up run.
Both were built with `make build TARGET=pagestore CMAKE_OPTIONS=-DPAGESTORE_LINE_TABLES=OFF`, and used the newer commit's workloads and scripts. Every run is listed, in order. No read failed or was wrong.

## Main job

```sh
build/pagestore bench --workload bench/workloads/main.toml --seed 61483 --duration 16 --json | python3 -m bench.summary
```

Latencies are in ms. Each version used its own generator. The newer one appends on its own event loop, so commit latencies are not strictly comparable, here and in the next section.

| Measure | 3068c471 | Release 0.4.0 | Target |
|---|---|---|---|
| Log, MB/s | 121; 121; 121 | 120; 120; 120 | 120 |
| **Splitting shard: read p99** | **1.4; 4.6; 7.6** | 2.6; 1.3; 5.8 | 1.5 times the floor |
| Its longest read | 5.1; 8.4; 14 | 9.8; 5.6; 11 | 20 |
| All reads: p50 | 0.23; 0.23; 0.23 | 0.27; 0.26; 0.27 | |
| All reads: p99 | 3.0; 3.7; 7.8 | 9.7; 1.3; 6.7 | |
| All reads: longest | 21; 43; 51 | 43; 35; 32 | |
| Read floor | 0.45; 0.42; 0.50 | 0.37; 0.45; 0.51 | |
| Concurrent read floor | 81; 23; 29 | 12; 7.0; 430 | |
| Commit p50 | 7.3; 50; 47 | 25; 5.8; 61 | |
| **Commit p99** | **680; 129; 213** | 360; 35; 745 | 3 times the floor |
| Commit p99.9 | 705; 143; 246 | 451; 47; 778 | 3 |
| Commit floor | 0.98; 0.98; 1.0 | 0.89; 0.98; 1.0 | |
| Concurrent commit floor | 240; 58; 60 | 30; 13; 463 | |
| Split duration | 22; 194; 86 | 102; 33; 120 | 50 |
| Server cores | 12.7; 11.9; 11.8 | 13.3; 13.8; 11.7 | 8 |
| Memory of the three log servers, GiB | 3.9; 4.0; 4.1 | 4.3; 4.0; 4.0 | |
| Steal, cores | 0.06; 0.06; 0.04 | 0.08; 0.06; 0.35 | |

Only the median read differs beyond the ranges, by 13%, and the generator's second loop may explain that. The splitting shard's p99 is worse in two pairs, but the concurrent floors vary by a factor of 60, so these runs cannot resolve it.
All but the first run followed one of the next workload on the same disk, which may have caused the stalls. [An earlier VM](summary-layers.md#times-and-a-scheduler-in-place-of-the-merge-pacer) had commit p99s of 19 to 78 ms. The disk's write latency was not recorded.

## Data larger than memory

The same command with `larger_than_memory_half.toml` and `--duration 35`, on the same VM. It offers 60 MB/s, and splits a shard at 17.5 s. This is the first timed comparison of
[summary layers](summary-layers.md) with the [newest-version cache](newest-version-cache.md), which the release has.

| Measure | 3068c471 | Release 0.4.0 |
|---|---|---|
| **Log, MB/s** | **52; 31; 44** | 60; 58; 49 |
| Splitting shard: read p99 | 145; **17,039**; 131 | 319; 315; 33 |
| All reads: p50 | 0.94; 0.90; 1.2 | 1.2; 1.3; 2.1 |
| All reads: p99 | 98; **11,010**; 95 | 207; 85; 225 |
| All reads: longest | 771; **17,052**; 636 | 378; 341; 471 |
| Commit p50 | 1,163; 4,915; 4,456 | 92; 778; 3,408 |
| Commit p99 | 5,964; 17,826; 9,698 | 4,456; 3,736; 9,258 |
| Concurrent read floor | 8.7; 13; 13 | 21; 18; 19 |
| Split duration | 85; 92; 129 | 904; 902; 866 |
| Blocks read for each miss | 6.5; 6.6; 6.3 | 3.7; 3.7; 3.9 |
| Write amplification | 2.5; 2.5; 2.6 | 4.0; 4.3; 4.4 |
| Steal, cores | 0.19; 0.10; 0.12 | 0.01; 0.01; 0.04 |
| Of that, summaries or the cache | 0.97; 1.0; 1.1 | 2.6; 2.9; 2.8 |
| Misses for each read | 0.40; 0.41; 0.39 | 0.43; 0.45; 0.44 |
| Splitting shard: read p99 before the split | 70; 418; 97 | 33; 86; 303 |
| Concurrent commit floor | 18; 20; 29 | 57; 37; 46 |
| Cores of the shard servers | 8.3; 6.2; 7.4 | 8.6; 8.8; 8.9 |

**The counts improved as predicted, but the rate fell in every pair,** from a median of 58 to 44 MB/s. The guess that fewer written bytes would raise it was wrong at this size.
The split is seven to ten times as fast, and the concurrent floors are lower, which suggests that the disk is less busy and is not the limit. A miss reads 1.7 times as many blocks. No profile was taken.

**In the second run of 3068c471, reads of the splitting shard waited for up to 17 s.** The split itself took 92 ms. The log's rate was 23 or 24 MB/s in each of the last 14 s, which looks like a writer
that is slowed for a lagging shard. That is a guess: the servers' logs were not kept, and the cause is unknown. The log's MB/s in each second:

| Run | MB/s |
|---|---|
| Release, 1 | 60 60 61 60 61 60 61 60 60 60 59 60 61 58 61 61 56 63 41 27 19 21 21 30 19 43 78 66 87 110 125 99 77 92 70 |
| Release, 2 | 60 43 78 60 60 60 61 61 60 60 61 59 59 61 60 59 55 16 65 6 18 33 35 57 56 47 51 75 106 95 45 79 50 85 98 |
| Release, 3 | 73 60 51 50 79 61 61 60 60 61 55 41 37 6 24 61 26 13 77 61 17 29 9 36 5 10 10 22 55 60 71 110 94 70 86 |
| 3068c471, 1 | 60 60 60 60 59 61 59 61 61 59 58 58 64 57 34 30 57 54 30 13 36 17 38 30 32 46 84 51 12 63 105 70 50 83 46 |
| 3068c471, 2 | 50 70 33 42 37 36 49 21 30 28 31 20 41 104 31 14 14 40 19 20 21 24 24 24 24 24 24 24 24 24 23 24 24 24 24 |
| 3068c471, 3 | 61 59 62 60 60 60 60 53 47 38 28 50 23 28 22 23 29 72 21 34 48 26 45 43 28 40 42 38 36 21 69 68 33 48 51 |

The newer code slows the writer before the split in every run. The release mostly does so after it, and then catches up. Runs of 35 s cover 2 GB of log on 8 GiB of pages, so neither reached a steady state.

## Compute

```sh
export PYTHONPATH=clients/python PAGESTORE_POSTGRES_BIN=.tools/postgresql-18/bin
/usr/bin/python3 -m bench.compute_speed --runs 1 --systems standby compute --workload transactions --scale 30 --seconds 4
/usr/bin/python3 -m bench.compute_speed --runs 1 --systems standby compute --workload statements --scale 10
```

A second VM, with PostgreSQL 18.6 from conda-forge. The peer is stock PostgreSQL with one synchronous standby, and ran just before each compute. The WAL's sizes were the same in all three runs.
Steal was 0.36, 0.59 and 0.54 s in the runs of 83beffee, and 0.84, 1.0 and 0.26 s in those of the release; each took 85 to 103 s.

| Measure | 83beffee | Its peer | Release 0.4.0 | Its peer |
|---|---|---|---|---|
| Cached `select-only`, 8 clients, 1/s | 52,912; 48,041; 49,424 | 49,162; 46,396; 52,251 | 45,894; 46,527; 50,689 | 52,481; 48,553; 50,384 |
| Its p99, ms | 0.20; 0.23; 0.22 | 0.22; 0.24; 0.20 | 0.27; 0.23; 0.19 | 0.20; 0.21; 0.20 |
| `tpcb-like`, 1 client, 1/s | 685; 569; 597 | 783; 836; 868 | 606; 482; 652 | 905; 791; 897 |
| Its p99, ms | 2.2; 2.9; 2.5 | 2.1; 2.1; 1.9 | 2.9; 3.3; 2.6 | 1.7; 2.0; 1.8 |
| `tpcb-like`, 32 clients, 1/s | 5,924; 5,421; 5,798 | 8,097; 8,106; 8,221 | 3,954; 3,597; 4,256 | 7,183; 7,924; 8,723 |
| Its p99, ms | 16; 18; 17 | 15; 17; 15 | 27; 31; 25 | 53; 16; 14 |
| Random updates, 32 clients, 1/s | 12,368; 11,070; 10,610 | 16,229; 15,778; 16,242 | 5,807; 5,643; 7,131 | 13,277; 15,258; 18,176 |
| Sort that spills, s | 0.56; 0.38; 0.52 | 0.32; 0.47; 0.47 | 1.52; 1.42; 1.54 | 0.33; 0.55; 0.33 |
| Fill and scan a temporary table, s | 0.64; 0.68; 0.68 | 0.45; 0.46; 0.66 | 6.66; 6.26; 6.32 | 0.43; 0.49; 0.41 |
| Scattered update, s | 0.10; 0.12; 0.09 | 0.31; 0.42; 0.33 | 0.42; 0.45; 0.40 | 0.35; 0.29; 0.34 |
| Its WAL, MB | 1.8 | 100.7 | 100.7 | 100.7 |
| `VACUUM` after a restart, s | 0.49; 0.54; 0.48 | 0.35; 0.38; 0.38 | 1.11; 1.22; 1.22 | 0.36; 0.41; 0.32 |
| Its WAL, MB | 2.2 | 137.9 | 137.9 | 137.9 |
| Repeated scan after a restart, s | 0.39; 0.39; 0.46 | 0.03; 0.06; 0.05 | 0.63; 0.73; 0.64 | 0.03; 0.05; 0.04 |
| Its WAL, MB | 0 | 0 | 133.6 | 0 |
| Base backup, s | 1.44; 1.49; 1.55 | 0.11; 0.12; 0.12 | 0.95; 0.94; 1.02 | 0.13; 0.14; 0.12 |

| Rate over the peer's | 83beffee | Release 0.4.0 |
|---|---|---|
| `select-only` | 1.08; 1.04; 0.95 | 0.87; 0.96; 1.01 |
| `tpcb-like`, 1 client | 0.87; 0.68; 0.69 | 0.67; 0.61; 0.73 |
| `tpcb-like`, 32 clients | 0.73; 0.67; 0.71 | 0.55; 0.45; 0.49 |
| Random updates | 0.76; 0.70; 0.65 | 0.44; 0.37; 0.39 |

[Images](compute-page-images.md), [hints](compute-page-patches.md) and [temporary files](compute-temporary-files.md) were measured together with every other change of the version.
**A base backup is 0.5 s slower,** probably because it now waits until images are on. Transactions that write remain below the peer's rate, and the repeated scan takes 7 to 13 times the peer's time.

## Archive of one log

The same VM and commits as the compute. One log is offered 440 MB/s for 16 s, and the archive's rate is taken over the last 13 s. The store is the model of [the confirmations](confirming-uploads-together.md#results).
The cluster had no TLS, 8 GiB for each log server, two shard servers of one worker, and **all its files in memory**. The driver was a temporary script that is not in the repository.

| Measure | 83beffee | Release 0.4.0 |
|---|---|---|
| Log, MB/s | 439; 439; 439 | 342; 411; 436 |
| **Archived, MB/s** | **395; 395; 384** | 52; 105; 120 |
| Unarchived at the end, MB | 750; 715; 876 | 4,711; 5,206; 5,297 |
| Commit p50, ms | 5.4; 5.4; 5.1 | 87; 5.4; 5.2 |
| Commit p99, ms | 85; 87; 89 | 152; 143; 103 |
| Read p99, ms | 3.7; 3.7; 3.5 | 4.4; 3.4; 3.0 |
| Requests for each GB of log | Not recorded | 394; 700; 759 |
| Steal, s | 0.31; 0.22; 0.33 | 0.09; 0.37; 0.82 |

**The aim of 400 MB/s is missed by 1 to 4%,** and at this load the backlog still grows by about 50 MB/s. The script failed at its count of requests, because it had no price for a POST.

## Not run

- `fleet-zone-loss.toml` and `fleet-restart.toml`, so [the repair order](repair-order.md) and [the admission of replays](replay-admission.md) have no timed comparison.
- The archive at twice the latency, and the flush, merge and restore of [the transfers](transfers.md).
- `larger_than_memory.toml` at 120 MB/s, `whole_log.toml`, and any workload for its full duration.

## Figures that these replace in the manual

*Present* below is commit feb4559a, with `--seed 90417`, on other VMs of the same kind.

### Earlier: Main job

One database of 4 GiB on 8 shards appends 120 MB/s and reads 20,000 pages/s at the LSN just acknowledged, while its hot shard splits.
Three runs of `main.toml` for its full 30 s, alternating with commit 54e35782, which precedes early frames. No read failed. Latencies are in ms.

| Measure | Present | 54e35782 | Target |
|---|---|---|---|
| Log, MB/s | 120; 120; 120 | 120; 120; 120 | 120 |
| **Splitting shard: read p99** | **1.5; 1.6; 0.99** | 8.3; 6.1; 2.4 | 1.5 times the floor |
| Its longest read | 4.5; 13; 2.7 | 15; 15; 6.2 | 20 |
| All reads: p50 | 0.29; 0.29; 0.27 | 0.59; 0.33; 0.29 | |
| All reads: p99 | 1.7; 1.7; 1.2 | 8.1; 3.3; 2.9 | |
| All reads: longest | 60; 48; 43 | 48; 44; 50 | |
| Read floor; concurrent floor | 0.42-0.45; 9.1-14 | 0.44-0.50; 13-76 | |
| Commit p50 | 4.2; 4.5; 5.9 | 8.6; 4.4; 3.0 | |
| **Commit p99** | **34; 58; 29** | 348; 180; 56 | 3 times the floor |
| Commit p99.9 | 59; 98; 48 | 401; 279; 174 | 3 |
| Commit floor; concurrent floor | 0.80-1.1; 16-32 | 0.86-1.0; 25-102 | |
| Split duration | 26; 21; 28 | 36; 26; 23 | 50 |
| Server cores | 13.9; 13.1; 13.4 | 14.6; 13.7; 13.8 | 8 |
| Memory of the three log servers, GiB | 4.6; 4.5; 4.3 | 4.5; 4.4; 4.3 | |
| Steal, cores | 0.27; 0.11; 0.04 | 1.8; 0.33; 0.08 | |
| Mean disk write | 0.80; 0.90; 1.1 | 0.89; 0.93; 0.98 | |

**The targets for the p99s, the commit p99.9 and the cores are missed:** the read p99 is 2.4 to 3.5 times its floor, and the commit p99 29 to 73 times.
The shared disk sets most of the commit latency, as the concurrent floor shows. Steal was higher for 54e35782 in each pair, most in the first.

### Earlier: Data larger than memory

With 8 GiB of pages on shard servers with 1 GiB in all, `larger_than_memory.toml` overloads the servers and [saturates the disk](delta-runs.md). One present run, with 0.04 cores of steal and disk writes of 3.0 ms,
and three of release 0.2.1 on another VM, with under 0.02 cores of steal. **The targets for rate, latency and write amplification are missed.**

| Measure | Present | Release 0.2.1 | Target |
|---|---|---|---|
| Failed reads | 0 | 0 | 0 |
| Log, MB/s | 51 | 27; 35; 40 | 120 |
| Splitting shard: read p99, s | 0.13 | 11; 1.6; 0.43 | 0.002 |
| All reads: p99, s (concurrent floor 0.014) | 0.21 | | |
| Commit p99, s | 22 | 29; 26; 25 | |
| Write amplification, with the first builds of the cache | 4.2 | 2.7; 2.9; 2.5 | 4 |

[A trial of the same pacing](build-pacing.md#idle-machine) on another VM was worse, at 40 MB/s.

### Earlier: Compute with full-page images

| Measure | 509bb173 | Release 0.3.0 |
|---|---|---|
| Compute, `tpcb-like` with 32 clients in the 8 s after a checkpoint: transactions/s | 4,636; 5,076; 4,213 | 7,984; 7,869; 7,964 |
| Its WAL for each transaction, kB | 10.5; 10.3; 10.8 | 0.55; 0.55; 0.55 |
