# What the fixes after 0.3.0 cost

Commit 509bb173 alternated with release 0.3.0 (d05794fa), three times each, on an otherwise idle VM with 32 vCPUs, 128 GiB of memory and one disk. Times are in ms.
The workloads ran as in [docs/performance.md](../docs/performance.md). The release had more steal and slower disk writes in the first two, so their differences show no gain.

The two measurable costs are the second durable write of a commit, under a light load, and `full_page_writes` on a compute. Reads of FSM leaves and of sealed shards, and large records, were not measured here.

## main.toml

| Measure | d05794fa | 509bb173 | Ratio of medians |
|---|---|---|---|
| Log, MB/s | 120.3; 120.3; 120.3 | 120.3; 120.4; 120.4 | 1.00 |
| Failed reads | 0; 0; 0 | 0; 0; 0 |  |
| Wrong reads | 0; 0; 0 | 0; 0; 0 |  |
| Read p50 | 0.307; 0.331; 0.355 | 0.295; 0.319; 0.367 | 0.96 |
| Read p99 | 2.43; 2.59; 6.27 | 1.68; 1.68; 2.65 | 0.65 |
| Longest read | 41.4; 39.5; 42.9 | 29.3; 12.8; 58.2 | 0.71 |
| Splitting shard: read p99 | 2.21; 3.9; 2.17 | 1.61; 2.65; 3.36 | 1.20 |
| Commit p50 | 5.76; 6.53; 9.98 | 5.18; 4.99; 6.78 | 0.79 |
| Commit p99 | 147; 60.4; 174 | 59.4; 42.5; 92.2 | 0.40 |
| Longest commit | 231; 141; 347 | 86.8; 86.1; 141 | 0.38 |
| Read floor, p99 | 0.463; 0.455; 0.439 | 0.583; 0.431; 0.483 | 1.06 |
| Commit floor, p50 | 0.535; 0.607; 0.607 | 0.607; 0.551; 0.599 | 0.99 |
| Commit floor, p99 | 0.935; 1.04; 1.05 | 1.07; 0.935; 1.07 | 1.03 |
| Concurrent read floor, p99 | 47.1; 11.8; 80.9 | 12.2; 7.1; 11.6 | 0.25 |
| Concurrent commit floor, p99 | 73.7; 26.4; 111 | 23.6; 13.2; 27.9 | 0.32 |
| Split duration | 31; 32; 33 | 22; 19; 25 | 0.69 |
| Cores of log servers | 3.81; 3.8; 3.45 | 3.55; 3.52; 3.61 | 0.93 |
| Cores of shard servers | 10.54; 10.27; 9.42 | 9.74; 10.19; 10.34 | 0.99 |
| Steal, cores | 0.297; 0.591; 1.326 | 0.079; 0.215; 0.703 |  |
| Mean disk write | 0.75; 0.89; 1.51 | 0.59; 0.40; 0.57 | 0.64 |

## whole_log.toml

A rate above 120 MB/s means that the run began with a backlog from the warm-up, which sets its commit p99.

| Measure | d05794fa | 509bb173 | Ratio of medians |
|---|---|---|---|
| Log, MB/s | 123.3; 123.4; 123.1 | 122.2; 123.1; 121.9 | 0.99 |
| Failed reads | 0; 0; 0 | 0; 0; 0 |  |
| Wrong reads | 0; 0; 0 | 0; 0; 0 |  |
| Read p50 | 0.287; 0.311; 0.271 | 0.241; 0.259; 0.213 | 0.84 |
| Read p99 | 63.5; 82.9; 223 | 115; 62.5; 6.01 | 0.75 |
| Longest read | 81.1; 114; 256 | 143; 129; 164 | 1.25 |
| Splitting shard: read p99 | 4.16; 7.1; 2.4 | 1.71; 8.96; 4.61 | 1.11 |
| Commit p50 | 7.62; 20.2; 11.5 | 7.04; 19.7; 6.01 | 0.61 |
| Commit p99 | 1475; 1819; 2228 | 1917; 1917; 178 | 1.05 |
| Longest commit | 1510; 1848; 2250 | 1960; 1936; 270 | 1.05 |
| Read floor, p99 | 0.535; 0.487; 0.499 | 0.455; 0.459; 0.471 | 0.92 |
| Commit floor, p50 | 0.599; 0.631; 0.639 | 0.511; 0.575; 0.591 | 0.91 |
| Commit floor, p99 | 1.07; 2.0; 1.1 | 0.975; 1.09; 0.967 | 0.89 |
| Concurrent read floor, p99 | 16.6; 25.6; 35.8 | 31.7; 26.1; 10.5 | 1.02 |
| Concurrent commit floor, p99 | 33.3; 63.5; 68.6 | 71.7; 47.1; 23.8 | 0.74 |
| Split duration | 24; 114; 26 | 26; 168; 21 | 1.00 |
| Cores of log servers | 3.61; 3.81; 3.7 | 3.54; 3.6; 3.52 | 0.96 |
| Cores of shard servers | 9.36; 9.96; 9.43 | 9.51; 9.49; 8.85 | 1.01 |
| Steal, cores | 0.356; 1.112; 0.607 | 0.074; 0.204; 0.008 |  |
| Mean disk write | 1.04; 1.91; 1.21 | 0.78; 1.13; 0.67 | 0.64 |

## Light load

`steady.toml` is the full main job for ten minutes, so the light load is `main.toml --scale 0.01 --duration 10`.

| Measure | d05794fa | 509bb173 | Ratio of medians |
|---|---|---|---|
| Log, MB/s | 1.2; 1.2; 1.2 | 1.2; 1.2; 1.2 | 1.00 |
| Failed reads | 0; 0; 0 | 0; 0; 0 |  |
| Wrong reads | 0; 0; 0 | 0; 0; 0 |  |
| **Commit p50** | 0.535; 0.631; 0.631 | 0.983; 0.951; 0.887 | 1.51 |
| Commit p99 | 1.05; 1.28; 1.2 | 1.77; 1.73; 1.46 | 1.44 |
| Longest commit | 3.89; 2.59; 2.63 | 3.33; 5.74; 3.7 | 1.41 |
| Commit floor, p50 | 0.399; 0.447; 0.447 | 0.439; 0.455; 0.471 | 1.02 |
| Commit floor, p99 | 0.743; 0.783; 0.815 | 0.735; 0.871; 0.823 | 1.05 |
| Read p50 | 0.303; 0.351; 0.327 | 0.371; 0.343; 0.331 | 1.05 |
| Read p99 | 0.767; 0.919; 0.767 | 0.903; 0.959; 0.831 | 1.18 |
| Longest read | 10.2; 10.3; 19 | 1.44; 4.6; 10.2 | 0.45 |
| Splitting shard: read p99 | 8.32; 0.591; 3.9 | 0.831; 0.607; 3.71 | 0.21 |
| Read floor, p99 | 0.427; 0.535; 0.607 | 0.551; 0.903; 0.591 | 1.10 |
| Concurrent read floor, p99 | 0.535; 0.535; 0.855 | 0.607; 0.703; 0.483 | 1.13 |
| Concurrent commit floor, p99 | 1.07; 1.34; 1.15 | 1.39; 1.39; 1.12 | 1.21 |
| Split duration | 30; 28; 28 | 40; 30; 28 | 1.07 |
| Cores of log servers | 1.28; 1.38; 1.35 | 1.54; 1.51; 1.52 | 1.13 |
| Cores of shard servers | 0.38; 0.41; 0.39 | 0.45; 0.42; 0.41 | 1.08 |
| Steal, cores | 0.001; 0.003; 0.002 | 0.002; 0.001; 0.002 |  |
| Mean disk write | 0.07; 0.08; 0.09 | 0.09; 0.08; 0.08 | 1.00 |

## Compute with default settings

The setup follows `bench/compute_speed.py`: `tpcb-like`, prepared, scale 67 (1 GB), 8 shards, a cache of 2,010 MiB, and 16 CPUs each for the cluster and the compute.
The three pgbench runs follow one checkpoint and last 20 s in all. That is near the worst case for full-page images; a whole checkpoint interval was not measured, nor was pgbench's p99.
A start lasts from the launch of `pagestore compute`, with an empty cache, to the answer of `select 1`.

| Measure | d05794fa | 509bb173 | Ratio of medians |
|---|---|---|---|
| `full_page_writes` | off; off; off | on; on; on |  |
| **32 clients, first 8 s, transactions/s** | 7984; 7869; 7964 | 4636; 5076; 4213 | 0.58 |
| Its WAL bytes per transaction | 548; 549; 549 | 10532; 10271; 10834 | 19.18 |
| **32 clients, next 8 s, transactions/s** | 8609; 8710; 8545 | 5098; 5568; 4734 | 0.59 |
| Its WAL bytes per transaction | 491; 491; 491 | 8413; 8577; 7964 | 17.13 |
| 1 client, next 4 s, transactions/s | 909; 849; 773 | 717; 738; 641 | 0.84 |
| Its WAL bytes per transaction | 451; 455; 454 | 9324; 8489; 10504 | 20.54 |
| Start of a new database | 196; 185; 235 | 221; 196; 229 | 1.13 |
| Start after SIGKILL | 184; 211; 228 | 225; 208; 266 | 1.07 |
| Start after a clean stop | 195; 209; 181 | 254; 213; 279 | 1.30 |
| The same with 1,000 more tables | 185; 208; 198 | 231; 206; 289 | 1.17 |
| Balances match the history after SIGKILL | yes; yes; yes | yes; yes; yes |  |
| Steal, cores, of the whole part | 0.00; 0.00; 0.01 | 0.01; 0.00; 0.01 |  |
| Mean disk write, of the whole part | 0.85; 0.27; 0.32 | 0.26; 0.27; 0.34 | 0.84 |


## The share of full-page writes

A second benchmark on another such VM, with the same pgbench runs and an explicit `full_page_writes`. Each round ran the columns from left to right.
The VM's vCPUs waited at most 0.75 s for the host in a run; disk write time was not recorded. All balances matched the history.

| Measure | d05794fa, off | 509bb173, off | 509bb173, on | Ratios to the first column |
|---|---|---|---|---|
| 32 clients, first 8 s, transactions/s | 7854; 7865; 7759 | 7324; 6833; 6822 | 4669; 4729; 4492 | 0.87; 0.59 |
| Its WAL bytes per transaction | 550; 548; 550 | 552; 554; 554 | 10483; 10445; 10649 | 1.01; 19 |
| 32 clients, next 8 s, transactions/s | 8882; 8276; 8804 | 7307; 7462; 7168 | 4940; 5240; 4812 | 0.83; 0.56 |
| Its WAL bytes per transaction | 492; 492; 492 | 499; 500; 500 | 8369; 8489; 8307 | 1.02; 17 |
| 1 client, next 4 s, transactions/s | 872; 772; 849 | 684; 741; 689 | 613; 733; 600 | 0.81; 0.72 |
| Its WAL bytes per transaction | 452; 454; 454 | 461; 462; 465 | 9427; 9050; 9845 | 1.02; 21 |
| Start of a new database | 192; 197; 189 | 186; 249; 201 | 224; 212; 223 | 1.05; 1.16 |

The middle column contains all other fixes. The second durable write is the likely cause of its loss, but was not isolated.

## Commands

```sh
build/pagestore bench --workload bench/workloads/NAME.toml --seed 61873 --json
pgbench -i -IdtGvp --scale=67 CONNINFO
pgbench --no-vacuum --protocol=prepared --client=CLIENTS --jobs=4 --time=SECONDS CONNINFO
```

## Faults and overload after the fixes of hangs

Commit 4688ec2c alternated with release 0.3.0 on an idle VM of 32 cores with one disk, three times each. The workloads are unchanged. No read was wrong, and no writer failed. Times are in ms.
The comparison includes every fix since that release, so it does not show which one has a cost.

| Workload | Measure | 4688ec2c | Release 0.3.0 |
|---|---|---|---|
| `failover.toml` | Failed reads | 0; 0; 0 | 0; 0; 0 |
| | Log, MB/s | 119; 120; 120 | 120; 120; 120 |
| | Read p99 | 524; 3.1; 4.4 | 1.0; 2.0; 2.1 |
| | Longest read | 1,504; 50; 84 | 46; 51; 39 |
| | Commit p50 | 119; 12; 6.6 | 3.3; 5.4; 7.0 |
| | Commit p99 | 4,653; 270; 598 | 33; 195; 150 |
| | Steal, cores | 0.06; 0.02; 0.08 | 0.01; 0.01; 0.06 |
| `larger_than_memory.toml` | Failed reads | 0; **23,559**; 0 | 0; 0; 0 |
| | Log, MB/s of 120 | 40; 28; 42 | 30; 42; 50 |
| | Read p99 | 9,175; 10,093; 7,340 | 17,039; 4,588; 2,949 |
| | Commit p50 | 9,437; 26,739; 13,894 | 23,855; 17,826; 19,137 |
| | Steal, cores | 0.02; 0.04; 0.01 | 0.01; 0.27; 0.01 |

The commit p99 of `failover.toml` is worse in all three pairs. The second durable write and [the bound on a shard's lag](bugs/bug-slow-publications-prolong-lag.md) are the suspects; neither was traced.
The errors of the failed reads were not kept. Earlier commits had such runs too, so one run in three neither shows nor excludes a regression. The disk's write latency was not recorded, and `fleet-restart.toml` was not run.

## After the last fix

`main.toml` and `whole_log.toml` ran again at commit a1e11f8b; [the manual](../docs/performance.md#against-release-030) has every run. The read of 908 ms came during a split, in a run whose concurrent floor of reads was 152 ms.
`failover.toml`, `larger_than_memory.toml` and `fleet-restart.toml` were not run on that commit.
