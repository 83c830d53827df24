# Benchmark runs

Every run behind [docs/performance.md](../docs/performance.md), and the figures of release 0.1.0 that left the docs.

The VMs have 32 vCPUs and run nothing else. CPU wait is the time that the vCPUs waited for the host during the whole command, and
steal is of the measured interval. Latencies are p50/p99/p99.9/maximum in ms. Floors are the p99s of reads/commits. Cores are
those of log servers + shard servers. No run had a wrong read, and none is left out.

## Commit 3011ca9

`--duration 12`, on Zen 3. The host was contended during the first seven runs, which raised the read floor five to ten times. The next runs show that
steal was not the only cause: one worker of this CPU cannot ingest 120 MB/s and serve the reads, and a warm replica did not shorten the stall after a kill.

| Run | CPU wait, s | Steal, cores | MB/s | Reads | Split p99/p99.9/max | Commits | Floors; concurrent | Failed reads | Cores |
|---|---|---|---|---|---|---|---|---|---|
| main | 174 | 7.175 | 115.7 | 11.9/150/213/249 | 217/238/249 | 199/557/565/569 | 4.42/6.33; 10.2/19.2 | 0 | 3.25+8.26 |
| whole_log | 107 | 5.071 | 80.7 | 15.7/110/139/832 | 108/133/832 | 1294/5243/5256/5256 | 3.71/4.67; 10.8/20 | 0 | 2.17+4.46 |
| whole_log_killed | 193 | 6.59 | 49.6 | 37.9/3637/3736/3756 | 3736/3736/3756 | 6881/9380/9380/9380 | 3.17/4.03; 10.9/18.2 | 0 | 1.65+3.55 |
| whole_log_without_replica | 167 | 5.34 | 55.7 | 26.4/3539/3703/3739 | 3703/3736/3739 | 4981/9061/9061/9061 | 4.03/6.46; 8.83/14.5 | 0 | 1.79+2.84 |
| whole_log_paused | 114 | 3.842 | 55.6 | 21.8/2130/2195/2210 | 2163/2210/2210 | 6291/7995/7999/7999 | 2.5/4.93; 6.08/11.3 | 0 | 1.96+4.18 |
| whole_log_double_split | 181 | 8.815 | 87.9 | 18.4/99.3/139/568 | 133/344/568 | 6881/9584/9584/9584 | 2.21/5.12; 11.8/24.3 | 0 | 2.45+5.39 |
| whole_log_cut_from_leader | 103 | 3.733 | 131.5 | 4.48/508/565/629 | -/-/- | 21/1360/1409/1410 | 3.01/3.77; 5.95/11.4 | 0 | 3.56+5.19 |
| whole_log_cut_from_log | 0.38 | 0.015 | 119.5 | 0.807/2163/2392/2410 | -/-/- | 45.6/1457/1457/1457 | 0.355/0.823; 2.91/4.74 | 0 | 3.31+4.19 |
| whole_log_no_split | 0.47 | 0.025 | 106.2 | 5.25/81.9/123/163 | -/-/- | 1966/2490/2494/2494 | 0.451/1.02; 2.03/4.29 | 0 | 2.75+4.62 |
| whole_log_killed_at_cutover | 0.71 | 0.039 | 80.5 | 11.5/2720/2785/2806 | 2753/2806/2806 | 2687/4749/4749/4749 | 0.411/1.05; 2.62/4.74 | 0 | 2.39+5.01 |
| whole_log_killed_after_cutover | 0.65 | 0.04 | 92.4 | 11.6/2163/2359/2391 | 2359/2391/2391 | 3473/5014/5014/5014 | 0.379/0.943; 2.78/4.61 | 0 | 2.56+5.07 |
| larger_than_memory | 0.6 | 0.012 | 32.7 | 0.999/8651/10355/10891 | 10224/10748/10891 | 18558/18558/18558/18558 | 0.439/1.01; 5.89/13.1 | 16845 | 1.19+5.2 |

## Commit 399f336

On Zen 3. The CPU waits of `bench.reads cached`, `cold`, `scan` and `bench.mount_speed` were 0.04, 0.85, 0.12 and 0.22 s.

| Run | CPU wait, s | Steal, cores | MB/s | Reads | Split p99/p99.9/max | Commits | Floors; concurrent | Failed reads | Cores |
|---|---|---|---|---|---|---|---|---|---|
| main_scale_0.01 | 0.2 | 0.013 | 1.2 | 0.189/0.475/0.959/1.39 | 0.743/0.956/0.956 | 0.615/1.5/8.06/12.4 | 1.46/143; 1.87/2.14 | 0 | 1.64+0.65 |
| fleet | 707 | 3.121 | 29.9 | 30147/36700/40370/41006 | -/-/- | 508/18088/26739/31934 | 0.831/1.5; 1671/114 | 587246 | 4.28+7.3 |
| steady_120s | 82 | 0.654 | 120.4 | 0.235/8/15.2/41.1 | 16.4/34.8/39.8 | 2.08/58.9/119/156 | 0.491/1.23; 10.4/23.6 | 0 | 3.17+10.14 |

The fleet collapsed in its fifth second, despite [the bounds on probes and archive reads](dense-restarts.md). Its log servers read 366 MB/s from the disk and
made 4.0 catch-up passes. Its generators used 10.3 cores and had a send delay p99 of 6.6 s.

## Commit 353180f against release 0.1.0

`--duration 12`, on Zen 3, in the order of the runs. Each release used its own generator. In every run of 353180f on `main.toml`, the second of the split had the
highest commit p99, 130 to 231 ms, but the read p99 was already 3.6 to 9.1 ms before it. Log servers made 1.1 to 1.7 catch-up passes. [An earlier commit](polling.md) with
the present polling rule had a read p99 of 1.2 to 1.7 ms, so that rule explains little of the regression.

| Run | CPU wait, s | Steal, cores | MB/s | Reads | Split p99/p99.9/max | Commits | Floors; concurrent | Failed reads | Cores |
|---|---|---|---|---|---|---|---|---|---|
| main, 0.1.0 | 0.17 | - | 120.3 | 0.124/0.487/1.01/2.7 | 0.655/1.38/2.54 | 0.855/1.44/2.78/8.36 | 0.371/0.687; - | 0 | 6.64+10.03 |
| main | 0.86 | 0.065 | 120.3 | 0.247/8.45/17.9/32.7 | 19.7/31.5/32.7 | 5.5/223/231/235 | 0.375/0.799; 66.6/94.2 | 0 | 3.35+8.16 |
| main, 0.1.0 | 0.76 | - | 120.3 | 0.155/0.951/3.65/7.17 | 1.85/4.03/5.26 | 0.983/6.66/15.5/18.8 | 0.415/0.807; - | 0 | 6.63+9.49 |
| main | 29 | 1.982 | 120.4 | 0.671/10.2/18.2/29.5 | 18.9/26.9/29.5 | 5.63/76.8/141/152 | 0.407/0.999; 3.62/6.53 | 0 | 3.42+9.34 |
| main, 0.1.0 | 3.8 | - | 120.3 | 0.157/1.04/2.65/5.36 | 1.52/3.29/5.27 | 1.23/4.54/8.83/12.6 | 0.463/0.895; - | 0 | 6.67+9.43 |
| main | 14 | 1.068 | 120.3 | 0.415/7.49/15.2/28 | 16.1/23.8/24.5 | 3.39/55.3/128/139 | 0.455/1.05; 3.39/6.97 | 0 | 3.47+9.48 |
| whole_log, 0.1.0 | 1.9 | - | 120.4 | 1049/11039/11039/11039 | 11039/11039/11039 | 1.46/7.1/26.9/30.7 | 0.411/0.839; - | 34177 | 6.67+9.24 |
| whole_log | 0.51 | 0.027 | 123.6 | 9.6/67.6/117/128 | 68.6/97.3/128 | 1196/2359/2372/2372 | 0.471/0.991; 3.58/6.14 | 0 | 3.03+5.79 |
| whole_log, 0.1.0 | 4.0 | - | 120.3 | 877/11036/11036/11036 | 11036/11036/11036 | 1.55/12/25.6/28.1 | 0.495/0.951; - | 35178 | 6.83+9.21 |
| whole_log | 4.2 | 0.302 | 102.6 | 8.7/147/205/246 | 201/231/246 | 2327/3244/3265/3265 | 0.519/1.14; 3.87/6.85 | 0 | 2.75+5.63 |
| whole_log, 0.1.0 | 2.0 | - | 120.4 | 1229/11032/11032/11032 | 11032/11032/11032 | 1.57/11.1/25.3/29.3 | 0.467/0.895; - | 29736 | 6.82+9.19 |
| whole_log | 0.48 | 0.029 | 100.9 | 3.01/63.5/88.1/103 | 81.9/99.3/103 | 1802/2451/2451/2451 | 0.391/0.807; 2.46/4.42 | 0 | 2.75+5.34 |

## Commit 6a9e9b7 against release 0.1.0

The same method. I suspected steal and the concurrent floors of causing the main job's regression. The first run has neither, and its commits still stalled for 149 ms at the split.

| Run | CPU wait, s | Steal, cores | MB/s | Reads | Split p99/p99.9/max | Commits | Floors; concurrent | Failed reads | Cores |
|---|---|---|---|---|---|---|---|---|---|
| main, floor_seconds 0 | 0.99 | 0.073 | 120.4 | 0.213/5.31/14.2/25.4 | 11/15.5/25.4 | 1.46/82.9/139/149 | -; - | 0 | 3.56+9.83 |
| main | 1.1 | 0.066 | 120.3 | 0.219/2.88/10.2/16.3 | 8.96/11.4/13.7 | 1.6/120/129/130 | 0.439/0.975; 2.88/4.35 | 0 | 3.51+9.52 |
| whole_log_killed, 0.1.0 | 0.68 | - | 120.4 | 7930/12976/13107/13109 | 13107/13107/13109 | 1.31/332/352/354 | 0.391/0.751; - | 49140 | 6.33+7.43 |
| whole_log_killed | 0.7 | 0.043 | 72.3 | 23.3/3867/3932/3936 | 3932/3932/3936 | 1655/5110/5110/5110 | 0.463/1.01; 2.69/4.06 | 0 | 2.1+4.62 |
| whole_log_killed, 0.1.0 | 3.0 | - | 120.4 | 9437/14942/15183/15183 | 12583/13428/13428 | 2.02/696/729/731 | 0.419/0.951; - | 39194 | 6.05+7.01 |
| whole_log_killed | 0.21 | 0.012 | 80.5 | 14.6/3506/3603/3603 | 3572/3603/3603 | 504/4325/4328/4328 | 0.371/0.863; 2.53/3.77 | 0 | 2.33+4.9 |
| whole_log_killed, 0.1.0 | 0.61 | - | 120.4 | 7864/13107/13238/13340 | 12845/13107/13189 | 1.61/614/646/646 | 0.743/0.935; - | 48264 | 6.24+7.2 |
| whole_log_killed | 0.4 | 0.008 | 106.6 | 5.38/154/164/166 | 164/166/166 | 1917/3113/3113/3113 | 0.439/1.07; 3.2/4.93 | 0 | 2.68+4.98 |

## Release 0.1.0 on one machine

| Workload | Split read p99, ms | Commit p99, ms | Notes |
|---|---|---|---|
| `main.toml`, TLS | 1.2; 5.1; 1.8 | 3.2; 2.7; 6.9 | Floors 0.36-0.50 and 0.72-0.88 ms; splits of 2.6-2.8 s; 16.7 cores |
| `main.toml`, plaintext | 0.55; 0.57; 0.42 | 7.6; 12; 11 | |
| `steady.toml`, 600 s | No split | 55 | Read p99 2.1 ms; flat disk use |
| `inserts.toml` | 4.0 | 20 | Read floor 1.2 ms |
| `hot_rows.toml` | 1.8 | 18 | Read floor 0.66 ms |
| `full_page_images.toml` | 1.8 | 15 | Read floor 7.6 ms |
| `page_types.toml` | 3.5 | 27 | Read floor 2.7 ms; FSM p99 4.8 s |

In `failover.toml` without TLS, the longest commit was 83 ms when the log leader was killed and 254 ms when it was paused. The longest read after a shard
server's kill was 30 ms with warm replicas and 3.1 s without.

## Release 0.1.0 on separate machines

[earlier-figures.md](earlier-figures.md#separate-machines) describes the machines and the loads.

### Split against shard size

`split-scaling.jsonl` has the results. Three shard servers with a budget of 4,096 MiB and no warm replicas, and MinIO, each have an 8-core VM.
The three log servers share the generator's VM, because no VM could send 120 MB/s to two followers as well.

![Split duration, bytes moved and worst read against shard size](split-scaling.svg)

| Static pages | Logical GB | Stored GB | Split, s | Moved MB | Read p99, ms | Longest read, ms | The same before the split | Static page p99, ms | Server peak, MiB |
|---|---|---|---|---|---|---|---|---|---|
| Nearly empty | 1 | 0.5 | 3.1 | 188 | 133 | 402 | 133 | 98 | 955 |
| Nearly empty | 9 | 0.6 | 3.1 | 177 | 20 | 33 | 103 | 45 | 970 |
| Nearly empty | 69 | 0.4 | 2.4 | 163 | 17 | 33 | 48 | 33 | 1,086 |
| Nearly empty | 550 | 1.7 | 3.1 | 206 | 65 | 85 | 52 | 82 | 2,008 |
| Nearly empty | 2,199 | 5.4 | 3.4 | 553 | 17 | 258 | 56 | 99 | 2,178 |
| Incompressible | 1 | 1.6 | 4.0 | 254 | 162 | 178 | 26 | 680 | 989 |
| Incompressible | 4 | 4.9 | 3.9 | 527 | 46 | 79 | 55 | 71 | 876 |

Every run sustains 120 MB/s without a failed read. The largest has 268,435,456 pages.

- A nearly empty page holds one row of 32 bytes. An incompressible page is full of random bytes; the
  disk of the S3 server limits that series. Stored bytes include the history of the load.
- Moved bytes are all that shard servers fetch from S3 during the split. The children fetch other blocks
  on demand, so the first reads of cold pages after a large split are slow.
- The reads are the just-acknowledged ones of that shard, from the start of the split to 2 s after its cutover.
- These figures are of release 0.1, whose children caught up before the cutover ([journal](large-split.md)).

**With a crash.** The server of the 2.2 TB parent and of its left child is killed with SIGKILL when the children are
placed, and starts again at once. The split takes 2.9 s, the log averages 120 MB/s, and no read fails. The shard's longest
read takes 535 ms, the longest of any shard 3.1 s, and the longest commit 668 ms.

### Loss of a zone at peak

One of three zones is cut off for 20 s, with a third of the log and shard servers, an etcd member and a controller.
S3 and the clients stay reachable. Three `check_cluster` processes run beside `scale_out_peak.toml`.

| | 48 shard servers, no warm replicas | 12 shard servers of 4 cores, warm replicas of all shards |
|---|---|---|
| Load | 1,008 MB/s, 504,000 reads/s | 252 MB/s, 126,000 reads/s |
| History checkers without a violation | 1 of 3; the other two were stopped early | 3 of 3 |
| Until the log rate is back | 5 s | 2 s |
| Writers that timed out after 30 s, in the whole run | 14 of 144 | 0 of 36 |
| Failed reads, in the whole run | 6.3 of 30.2 million | 0.85 of 9.45 million |
| From the cut to the end of the run | 39 s | 31 s |

The larger cluster was still overloaded from its previous run: some commits took over 15 s before the cut.
**Read availability is poor.** Some shards had not caught up when the load ended, so their reads timed out after 5 s. These runs
are of release 0.1.0, in which each new replica read its database's log from the archive by itself, and the S3 servers were saturated. See
[the journal](scale-out.md).

### Half of the main job with a kill

These runs have `--scale 0.5`. A server is killed with SIGKILL after 12 s and
stays down; the split starts after 15 s. No read fails in any run. Latencies are p50 / p99 / longest, in ms.

| | Half, undisturbed | Half, log leader killed | Half, hot shard's server killed |
|---|---|---|---|
| Log MB/s, reads/s | 60, 10,000 | 60, 10,000 | 60, 10,000 |
| Reads | 2.3 / 11 / 748 | 2.6 / 13 / 230 | 3.9 / 98 / 4,800 |
| Reads of the splitting shard | 2.4 / 99 / 748 | 3.5 / 14 / 230 | 4.6 / 3,200 / 4,800 |
| Commits | 7.6 / 35 / 90 | 6.7 / 38 / 128 | 6.6 / 21 / 35 |
| Commit floor | 3.0 / 5.4 / 8.1 | 2.8 / 4.2 / 7.3 | 3.0 / 5.4 / 10 |
| Longest commit and read in the second of the kill | | 73 and 15 | 30 and 1,175 |
| Split, s | 2.5 | 4.1 | 3.4 |

The read floor at 10,000 reads/s from one server is 1.9-2.2 / 8.0-8.2 / 12-14 ms. Measured for 2 s directly after each cluster's
start, its p99 was 87 to 98 ms. The slowest reads follow the cutover, when the children fetch blocks from S3 on demand.

## The main job after the fixes of 0.2.1

| Measure | Release 0.2.1 | Release 0.2.0 | Target |
|---|---|---|---|
| **Splitting shard: read p99** | **18; 14; 6.2** | 16; 12; 11 | 0.75 times the floor |
| Its longest read | 26; 24; 12 | 35; 29; 25 | 20 |
| All reads: p50 | 0.18; 0.15; 0.20 | 0.19; 0.15; 0.14 | |
| All reads: p99 | 12; 7.3; 2.8 | 6.9; 9.2; 3.4 | |
| Read floor; concurrent floor | 0.38-0.46; 4.2-19 | 0.32-0.49; 10-29 | |
| Commit p50 | 40; 6.7; 1.8 | 3.7; 16; 1.3 | |
| **Commit p99** | **186; 129; 16** | 76; 109; 69 | 2 times the floor |
| Commit p99.9 | 219; 152; 25 | 141; 145; 133 | 3 |
| Commit floor; concurrent floor | 0.96-1.0; 6.3-32 | 0.91-1.1; 21-55 | |
| Split duration | 95; 94; 40 | 63; 61; 32 | 50 |
| Server cores | 16.9; 17.3; 17.1 | 17.9; 17.1; 16.9 | 8 |
| Wait for the host's CPUs, s | 0.6; 0.1; 0.6 | 3.2; 0.2; 0.1 | |

These are all six runs of 57e184a alternating with 840ad58. In five of them, the concurrent floors were 3 to 11 times those of the
earlier comparisons below, at little steal. 57e184a had the worse p99s in two of three pairs, and in each of those two runs its own concurrent floor was high. Its third run, with the usual floor, equals those of 4324f4a.
A slower disk would explain that, since a commit now writes twice, but a cost of the later fixes is not excluded.

The six runs with 4324f4a ("Present") had a steal of at most 0.1 cores:

| Measure | Present | Release 0.2.0 | Target |
|---|---|---|---|
| **Splitting shard: read p99** | **9.1; 4.5; 3.7** | 11; 13; 16 | 0.75 times the floor |
| Its longest read | 12; 10; 11 | 24; 24; 28 | 20 |
| All reads: p50 | 0.21; 0.19; 0.20 | 0.16; 0.21; 0.20 | |
| All reads: p99 | 4.5; 2.0; 1.8 | 6.1; 4.9; 4.7 | |
| Read floor; concurrent floor | 0.42-0.46; 2.6-2.9 | 0.41-0.47; 2.8-3.4 | |
| Commit p50 | 2.0; 2.1; 1.8 | 1.3; 1.3; 1.4 | |
| **Commit p99** | **24; 12; 9.3** | 101; 65; 105 | 2 times the floor |
| Commit p99.9 | 30; 16; 14 | 145; 133; 150 | 3 |
| Commit floor; concurrent floor | 0.89-1.0; 4.9-5.3 | 0.90-1.1; 5.0-6.1 | |
| Split duration | 54; 45; 56 | 38; 42; 39 | 50 |
| Server cores | 17.2; 17.2; 17.2 | 18.0; 17.0; 16.7 | 8 |
| Wait for the host's CPUs, s | 0.6; 1.1; 0.2 | 0.2; 1.1; 1.3 | |

Its commit p50 is 1.5 times
that of 0.2.0, where 7b62e0f had 1.3, and its p99s are about twice those of 7b62e0f. Which fix costs that is not known. The six runs with 7b62e0f ("Present"):

| Measure | Present | Release 0.2.0 | Target |
|---|---|---|---|
| **Splitting shard: read p99** | **1.7; 2.5; 2.5** | 9.1; 11; 17 | 0.75 times the floor |
| Its longest read | 10; 11; 11 | 15; 19; 35 | 20 |
| All reads: p50 | 0.14; 0.19; 0.17 | 0.15; 0.16; 0.20 | |
| All reads: p99 | 0.98; 1.3; 1.2 | 2.7; 3.2; 4.3 | |
| Read floor; concurrent floor | 0.42-0.50; 2.7-3.0 | 0.38-0.52; 2.7-3.2 | |
| Commit p50 | 1.4; 1.7; 1.6 | 1.2; 1.2; 1.4 | |
| **Commit p99** | **4.0; 6.4; 9.6** | 51; 75; 84 | 2 times the floor |
| Commit p99.9 | 6.6; 10; 14 | 133; 130; 147 | 3 |
| Commit floor; concurrent floor | 0.95-1.1; 3.8-4.7 | 0.83-1.0; 4.7-5.8 | |
| Split duration | 43; 41; 50 | 60; 39; 49 | 50 |
| Server cores | 17.1; 17.2; 17.0 | 17.8; 16.9; 16.9 | 8 |
| Wait for the host's CPUs, s | 0.1; 0.8; 0.3 | 0.1; 0.2; 7.9 | |

The second durable write of a commit
costs 0.2 to 0.5 ms at the median. The stall at the split is gone. Steal was at most 0.06 cores, but 0.65 in the third run of 840ad58.
They replace this comparison of 0.2.0 ("Present") with 0.1.0:

| Measure | Present | Release 0.1.0 | Target |
|---|---|---|---|
| **Splitting shard: read p99** | **20; 19; 16** | 0.66; 1.9; 1.5 | 0.75 times the floor |
| Its longest read | 33; 30; 25 | 2.5; 5.3; 5.3 | 20 |
| All reads: p50 | 0.25; 0.67; 0.42 | 0.12; 0.16; 0.16 | |
| All reads: p99 | 8.5; 10; 7.5 | 0.49; 0.95; 1.0 | |
| Read floor; concurrent floor | 0.38-0.46; 3.4-67 | 0.37-0.46 | |
| Commit p50 | 5.5; 5.6; 3.4 | 0.86; 0.98; 1.2 | |
| **Commit p99** | **223; 77; 55** | 1.4; 6.7; 4.5 | 2 times the floor |
| Commit p99.9 | 231; 141; 128 | 2.8; 16; 8.8 | 3 |
| Commit floor; concurrent floor | 0.80-1.1; 6.5-94 | 0.69-0.90 | |
| Split duration | 39; 55; 64 | 2,150; 2,272; 2,268 | 50 |
| Server cores | 11.5; 12.8; 13.0 | 16.7; 16.1; 16.1 | 8 |
| Wait for the host's CPUs, s | 0.9; 29; 14 | 0.2; 0.8; 3.8 | |

## The whole log on one shard after the fixes of 0.2.1

| Measure | Release 0.2.1 | Release 0.2.0 | Target |
|---|---|---|---|
| Failed reads | 0 | 0 | 0 |
| Log, MB/s | 95; 108; 122 | 65; 53; 53 | 120 |
| Splitting shard: read p99 | 199; 52; 95 | 116; 3,867; 1,786 | 2 times the floor of 0.39-1.1 |
| Longest read | 302; 286; 390 | 293; 3,947; 2,540 | 20 |
| Commit p99 (floor 0.94-2.1) | 6,554; 4,719; 1,807 | 7,959; 9,537; 7,572 | 1.25 times that without a split |
| Split duration | 361; 432; 450 | 826; 5,149; 1,769 | 50 |
| Steal, cores | 3.8; 0.4; 0.0 | 5.6; 5.2; 1.1 | |

This table and that of the last section have all twelve runs of da3cc13 alternating with 840ad58. Without the kill, each run of 840ad58 had more steal than
the next run of da3cc13, so the table shows no gain. With the kill, da3cc13 was worse in all three pairs: its longest read took 0.5 to 1.9 s more, and its rate was 18 to 37% lower.
Which fix costs that is not known. The runs replace these comparisons of 0.2.0 ("Present") with 0.1.0, without and with the kill:

| Measure | Present | Release 0.1.0 | Target |
|---|---|---|---|
| Failed reads | 0 | 34,177; 35,178; 29,736 | 0 |
| Log, MB/s | 124; 103; 101 | 120 | 120 |
| Splitting shard: read p99 | 69; 201; 82 | 11,000, the timeout | 2 times the floor of 0.39-0.52 |
| Longest read | 128; 246; 103 | 11,000 | 20 |
| Commit p99 (floor 0.81-1.1) | 2,359; 3,244; 2,451 | 7.1; 12; 11 | 1.25 times that without a split |
| Split duration | 473; 383; 528 | 12,100; 17,613; 15,389 | 50 |

| Measure | Present | Release 0.1.0 | Target |
|---|---|---|---|
| Failed reads | 0 | 49,140; 39,194; 48,264 | 0 |
| Log, MB/s | 72; 81; 107 | 120 | 120 |
| Longest read, ms | 3,936; 3,603; 166 | 13,109; 15,183; 13,340 | 50 |
| Read p99 for 5 s from the kill, ms (floor 0.37-0.46) | 3,899; 3,572; 160 | | 5 |
| Commit p99, ms (floor 0.75-1.1) | 5,110; 4,325; 3,113 | 332; 696; 614 | 2 times that without the kill |

## The fleet and data larger than memory after the fixes of 0.2.1

[The manual](../docs/performance.md#data-larger-than-memory) has all twelve runs of 334e507 alternating with 840ad58. Three earlier runs of e57223e had no failed call either:

| Workload | MB/s | Read p99, ms | Commits, ms |
|---|---|---|---|
| `fleet.toml`; the third run had 14 cores of steal | 39; 39; 38 | 3.9; 5.1; 3,899 | p99 of 22; 33; 2,720 |
| `larger_than_memory.toml` | 37; 25; 19 | 73; 14,549; 14,287 | About 24,000 |

## The killed server in releases 0.2.1 and 0.2.0

`whole_log_killed.toml` also kills that shard's server just before the split. Three runs of release 0.2.1, alternating with 0.2.0. **The latency and rate targets are missed.**

| Measure | Release 0.2.1 | Release 0.2.0 | Target |
|---|---|---|---|
| Failed reads | 0 | 0 | 0 |
| Log, MB/s | 36; 44; 76 | 43; 57; 120 | 120 |
| Longest read, ms | 3,203; 4,616; 3,291 | 2,701; 2,751; 1,884 | 50 |
| Read p99 for 5 s from the kill, ms (floor 0.34-3.9) | 3,203; 4,616; 3,277 | 2,687; 2,720; 1,802 | 5 |
| Commit p99, ms (floor 0.91-1.5) | 11,306; 10,469; 5,801 | 10,654; 7,537; 1,114 | 2 times that without the kill |
| Steal, cores | 3.5; 1.4; 0.0 | 3.8; 1.3; 0.0 | |
