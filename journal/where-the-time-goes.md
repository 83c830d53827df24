# Where the time of the main job goes

`python3 -m bench.time_breakdown --workload bench/workloads/main.toml --seed 90417` ([method](../bench/README.md#time-of-each-phase)) ran three times at commit aec9b2bc.
The job had its full rates and size: 4 GiB, 120 MB/s, 20,000 reads/s and a split. **The cluster did not:** no separate machines were available, so three log servers, four shard servers,
the generator and the object store shared one otherwise idle VM with 32 AMD EPYC vCPUs, 128 GiB and one disk. A "machine" below is a replica or an event loop, and the network is loopback with TLS.
No read failed or was wrong. Each cell has the three runs in order. Their steal was 0.99, 0.25 and 0.10 cores, and their mean disk write under the load 2.6, 0.53 and 0.99 ms.

## The table

| Phase | Took | Limit | Ratio | Half; 90%; last, of the replicas | Busy loops: compute / send / disk calls / preempted / wait, % | What they wait for | Why the last were last |
|---|---|---|---|---|---|---|---|
| Preload of 3,563 MB, until replayed | 10.8; 11.7; 9.4 s | 7.4; 9.9; 8.8 s: three uncompressed copies at the disk's sequential rate of 1,442; 1,082; 1,220 MB/s | 1.5; 1.2; 1.1 | All 8 within one poll of the end: no tail | Log 13-16 / 18-19 / 1 / 1 / 64-68. Shard 4-5 / 3-4 / 0 / 1 / 91-92 | The disk, which wrote 77; 97; 105% of that rate, while 8 to 9 of 32 cores ran | |
| The same, until published | 18.4; 16.9; 14.9 s | That of the preload | 2.5; 1.7; 1.7 | 17.6; 18.4; 18.4. 16.8; 16.9; 16.9. 14.3; 14.9; 14.9 s. Tail: 0.9; 0.2; 0.6 s | As under the load, which has begun | Not measured. A shard flushes by its buffer's size and age, and no request waits for it | A different shard and server in the third run: no slow machine |
| Load of 3,600 MB | 30 s | 30 s: its schedule is open-loop | 1.0 | All shards had an append 1.1; 0.92; 0.83 ms after its acknowledgement (p50), and 15; 4.5; 4.2 ms at p99 | Log 15-18 / 10-16 / 0-2 / 1 / 63-74. Shard 18-19 / 6 / 0 / 2 / 73-74 | Log: durable writes. Shard: requests | See the requests |
| Split, until the cutover | 45; 26; 39 ms | 1.1; 1.3; 1.3 ms: two durable round trips, to etcd and the log, at the commit floor | 40; 21; 29 | The children's 8 replicas were current after 0.11; 0.75; 0.75. 0.20; 0.85; 0.85. 0.21; 0.66; 0.66 s | As under the load | Not traced. Its duration [follows the commit latency](commit-tail.md#the-regressions) | Always a replica of the right child on another server, which first needs the parent's state |
| One read: p50 | 0.38; 0.36; 0.32 ms | 0.19; 0.21; 0.21 ms: a bare server with one direct read | 2.0; 1.7; 1.5 | | Generator late 42-56 us, request 99-121, LSN 1, queue 2-3, page 4-23, reply 85-101 | The two hops are 72 to 78% of the stages' sum | |
| One read: p99 | 3.5; 3.5; 1.8 ms | 0.48; 0.58; 0.53 ms | 7.3; 5.9; 3.5 | | Late 321-999 us, request 798-1,727, LSN 61-79, queue 95-128, page 31-58, reply 557-1,110 | The generator and the two hops: 89 to 94%, probably for a loop's next poll. The shard's own stages are the rest | No worker has over 13% of the slowest reads, nor over 1.5 times its share of all. The worst 0.5 s has 23; 33; 18% of them |
| One commit: p50 | 23; 6.4; 7.4 ms | 0.56; 0.63; 0.66 ms: a bare server and two of three direct writes | 40; 10; 11 | The three journals' writes take 3.9-4.2; 0.54-0.74; 0.58-0.75 ms | Until the proposal 1.8; 2.2; 1.6 ms, quorum 19; 2.8; 4.6, reply 0.6; 0.4; 0.4 | The quorum, for five to eight times a median write | |
| One commit: p99 | 95; 21; 68 ms | 0.98; 1.2; 1.1 ms. Beside the load, that bare server took 50; 16; 49 | 97; 17; 60 | Their p99s are 23-24; 6.5-6.8; 11 ms | Until the proposal 2.5; 5.8; 2.2 ms, quorum 91; 13; 64, reply 1.4; 1.4; 0.7 | The quorum: 96; 63; 95% | The shared disk. All three journals are equally slow, and the worst 0.5 s has 71; 58; 100% of the slowest commits |

The stages of a p99 row are means from p98 to p99.8. Latencies omit the last 5 s, which `perf` slows. With 8 replicas, the 90th percentile is the last one, so the tail is counted from the median.
The replicas were polled about every 0.1 s. A loop that polls without work counts as waiting. Disk calls are only the time to submit: the loops never block on the disk.

## What it says

- **The machines mostly wait.** The servers' loops work for a quarter to a third of the time on average. The generator's loop computes for 43 to 45% and is in socket calls, empty ones included, for 47 to 51%, so a part of the read tail is the benchmark's own.
- **The preload and the median read are within twice their limits. Commits, the read p99 and the split are not.**
- **Commits wait for the one disk,** which also takes the archive and all flushes: 450 to 490 MB/s in all. A bare server beside the job is 13 to 51 times slower at p99 than alone, and the job is 1.3 to 1.9 times slower than that.
  Separate journal disks are the first thing to measure; [one run](commit-tail.md#further-workloads) with only the journals on the disk had a p99 of 14 ms. The second is the quorum's five to eight write times, where a commit needs two writes.
- **Threads wait for a CPU, for 3.9 to 5.4 cores in all, while only 17 to 18 of 32 run.** About half of that is the shard servers' background threads. [Loops reserve their CPUs](thread-placement.md), which is the likely cause.
- The slow reads spend their time between the threads, not in the page's construction. Shorter steps of the loops would help, and faster redo would not.

Nothing was optimized after this table. [Data larger than memory, and restarts of a fleet,](../docs/performance.md) miss their targets by seconds, and have no such table yet.

## A harder case: the whole log on one shard

`whole_log.toml` with `--database whole`, at commit c6f0d312, on another such VM. Steal was 2.8, 0.81 and 0.08 cores, and the mean disk write 1.8, 0.94 and 1.1 ms. No read failed or was wrong.

| Measure | Took | Limit | Where the time went |
|---|---|---|---|
| Read p50; p99, ms | 0.55; 121. 0.25; 2.5. 0.21; 33 | 0.19-0.20; 0.50-0.51 | In the first and third run, one worker had 99 to 100% of the slowest reads and 31% of all. They waited in its queue, for 106 and 17 ms |
| Commit p50; p99, ms | 295; 2,390. 7.5; 43. 9.7; 1,571 | 0.60-0.67; 1.1 | In those runs, 2,294 and 1,177 ms passed before the leader proposed the entry. The worst second was the first |
| Split: the cutover, ms | 35; 49; 22 | 1.2 to 1.3 | |
| Split: half; all of the children's 20 to 24 replicas current, s | 4.7; 10.3. 4.3; 9.8. 4.3; 12.9 | | This includes the wait until the controller adds partitions and warm replicas |
| Busy loops: compute / send / wait, % | Log 14-19 / 10-13 / 68-75. Shard 13-17 / 5 / 76-80 | | Profiled near the end, after the backlog |

**Here the tail is one worker with too much work, while the others wait.** It matches [the backlog of the warm-up](commit-tail.md#the-backlog-of-whole_logtoml), when one worker still has the whole shard and slows the writer.
The second run began without that backlog, and is like the main job. So a hot shard must be divided sooner, or hand over its memory layers.

## Against release 0.3.0

The runs alternated with d05794fa, which ran first. The disk's speed varies more between the runs than the programs do, so these show no cost of the fixes.

| Measure | d05794fa | aec9b2bc |
|---|---|---|
| Steal, cores | 0.05; 5.86; 0.37 | 0.99; 0.25; 0.10 |
| Mean disk write under the load, ms | 0.55; 1.8; 1.1 | 2.6; 0.53; 0.99 |
| Preload, s | 12.9; 11.7; 12.4 | 10.8; 11.7; 9.4 |
| Read p50, ms | 0.28; 3.6; 0.30 | 0.38; 0.36; 0.32 |
| Read p99, ms | 4.8; 159; 3.2 | 3.5; 3.5; 1.8 |
| Splitting shard: read p99, ms | 2.5; 193; 5.5 | 3.7; 9.9; 1.9 |
| Commit p50, ms | 4.5; 103; 9.8 | 23; 6.4; 7.4 |
| Commit p99, ms | 43; 948; 70 | 95; 21; 68 |
| Split, ms | 25; 103; 37 | 45; 26; 39 |

The same for the harder case, each run followed by `main.toml --scale 0.01 --duration 10` as a light load:

| Measure | d05794fa | c6f0d312 |
|---|---|---|
| Steal, cores | 0.04; 0.80; 0.76 | 2.8; 0.81; 0.08 |
| Mean disk write under the load, ms | 0.60; 0.84; 3.5 | 1.8; 0.94; 1.1 |
| Log, MB/s | 121; 123; 99 | 121; 120; 123 |
| Read p99, ms | 58; 39; 32 | 121; 2.5; 33 |
| Splitting shard: read p99, ms | 3.9; 4.4; 7.0 | 6.7; 3.4; 1.2 |
| Commit p50, ms | 5.8; 7.5; 7,841 | 295; 7.5; 9.7 |
| Commit p99, ms | 836; 1,317; 9,697 | 2,390; 43; 1,571 |
| The last replica of the children is current, s | 5.6; 5.0; 8.2 | 10.3; 9.8; 12.9 |
| Light load: commit p50, ms | 0.61; 0.70; 0.60 | 1.01; 1.00; 1.04 |
| Light load: commit p99, ms | 1.1; 1.3; 1.2 | 2.1; 1.8; 5.2 |
| Light load: read p50, ms | 0.35; 0.39; 0.32 | 0.39; 0.38; 0.46 |

The light commit is [the cost of the second durable write](cost-of-fixes.md#light-load). The last replica of the children was later in all three pairs, but there were more of them in two (20 against 16); that is not traced.

## A wrong first measurement

The first version of the script had the preload replayed 6 s after its end. It counted warm replicas, which the controller adds only later. It now follows the replicas that exist at the phase's end.
