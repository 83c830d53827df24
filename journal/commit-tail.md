# The commit tail of the main job, and three suspected regressions

## Problem

[The comparison](main-job-steps.md#early-frames-against-54e35782) of 271b3e46 with 54e35782 showed a slower `fleet.toml`, a longer split of `whole_log.toml` and one more core in `main.toml`.
It also had commit p99s of 24 to 1,475 ms.

Each series below ran on its own otherwise idle VM with 32 AMD EPYC vCPUs and one disk, with `--seed 90417`. No read failed or was wrong. Rows are in the order of execution, and times are in ms.
*Write* is the disk's mean write latency over 5 to 15 s of the run. **None of the three changes that were tried gave a repeatable gain, and none is kept.**

## The regressions

`fleet.toml` for 12 s. Cores are those of the log servers and the shard servers:

| Program | Read p99 | Commit p50; p99 | Cores | Shard servers' memory, GiB | Generators' wait for a CPU, cores | Write |
|---|---|---|---|---|---|---|
| 892c3b64 | 23 | 48; 274 | 3.3; 12.0 | 11.2 | 8.8 | 0.15 |
| 54e35782 | 23 | 43; 303 | 3.6; 10.8 | 9.4 | 12.0 | 0.14 |
| 892c3b64 without [the spool](tail-spool.md) | 40 | 82; 713 | 3.3; 11.9 | 9.7 | 15.7 | 0.14 |

- **The fleet's commit p99 of 3,506 did not recur, and the spool was a wrong guess.** It costs 25 MB/s of disk writes and 1.5 GiB of memory, and no measurable CPU time.
  The three log loops use 2.9 cores in either version, and the 300 generators saturate the machine. The run without the spool left the warm-up with a backlog of 2.4 s, and such a backlog
  would explain the earlier figure. The VM's CPUs also waited for the host, for 2, 138 and 25 s, which favours the first row. Single runs cannot exclude a small regression.
- **The shard servers do use about one more core**, with or without the spool. Profiles of `fleet.toml --scale 0.15` and `main.toml --scale 0.25` on an overloaded machine have the growth spread over the loops.
  Per 1,000 samples of those loops in the fleet, `on_frame` has 41 instead of 21, the new `apply_frames_between_polls` 28, and the spool 45. `getentropy` and the reservation of journal space are in no list of the 25 largest functions.
  So [early frames](early-frames.md) and [sliced ingest](sliced-ingest.md) are the likely cause. They stay, because they lowered the split read p99 in all six pairs. No run had them switched off.
- **The split's duration follows the commit latency**, since it waits for etcd and for a log entry. In the runs below, `whole_log.toml` split in 20 and 35 ms at writes of 0.29 and 0.15 ms, and in 87 and 211 at 3.4 and 3.7.
  The first two are near the 17 to 31 of 54e35782, which was not run again.

## Where the bytes go

The rates of `main.toml` in MB/s, from the servers' counters:

| Journals | Archive | Flushes | Reads | Reads of a catch-up behind the log's cache |
|---|---|---|---|---|
| 400; 265 with compression | 70 | 50 to 180 | 70 to 100 | Up to 576, for seconds |

The disk's capacity changes within minutes. One VM wrote 638 MB/s at 0.29 ms, and in its next run 471 MB/s at 3.7 ms. So separate runs decide only large effects.

## Compression that stays on

[Compression](device-bytes.md) gives the disk idle time, which turns it off after 2 s. I expected that cycle to set the p99. Commit 2804af47 has a switch for 30 s.
Commit f79aa8ad keeps it on while the journal's rate stays high, for up to 5 min. The second VM ran it together with unfinished changes of restarts and of the newest-version cache, in both variants.

| Workload | Variant | Split read p99 | Commit p50; p99 | Split | Steal | Write |
|---|---|---|---|---|---|---|
| First VM, 14 s: `whole_log` | Unchanged | 11 | 1,540; 3,277 | 87 | 0.05 | 3.4 |
| `main` | Unchanged | 6.1 | 47; 389 | 91 | 0.31 | 5.8 |
| `main` | 30 s | 2.6 | 6.7; 44 | 29 | 0.45 | 0.70 |
| `whole_log` | 30 s | 3.4 | 4.7; 1,571 | 35 | 0.16 | 0.15 |
| Second VM, 20 s: `main` | 5 min | 1.3 | 3.7; 45 | 20 | 0.02 | 0.13 |
| `main` | Unchanged | 6.0 | 9.9; 37 | 34 | 1.8 | 1.2 |
| `whole_log` | 5 min | 0.82 | 6.7; 3,604 | 20 | 0.03 | 0.29 |
| `whole_log` | Unchanged | 13 | 55; 2,130 | 211 | 0.25 | 3.7 |
| `main` | Unchanged | 1.9 | 4.0; 18 | 17 | 0.08 | 0.49 |
| `main` | 5 min | 9.0 | 14; 108 | 59 | 2.4 | 1.5 |

The first VM looked like a gain. But its unchanged `main` compressed throughout too, and was slow because catch-ups read the journal in 3.4 passes.
On the second VM the commit p99 was worse in all three pairs. That variant also prolongs the writer's waits for the archive, so it is rejected.

## The backlog of `whole_log.toml`

Its commit p99 of seconds is a backlog from the warm-up, when one worker still has the whole shard. That loop is saturated, so the writer is slowed for 3 to 5 s.
In the worst runs the worker's write buffer also fills, and the writer falls to 20 to 60 MB/s for about 3 s. The new workers wait for the partitions' flushes. After 3 s they read the journal instead, which I infer from reads of 200 to 290 MB/s at that time.

Flushes and the archive then summed to about 256 MB/s, the initial rate of the device's budget, so I suspected the pacing. Commit b8864526 has two switches. `whole_log_no_split.toml` for 8 s:

| Variant | Commit p50; p99 | Write pressure | Write |
|---|---|---|---|
| Unchanged | 4.7; 18 | No | 0.20 |
| Four times the budget | 3.3; 9.3 | No | 0.19 |
| No pacing of a flush while the buffer is nearly full | 1,180; 2,458 | Yes | 2.2 |
| The same | 233; 1,212 | Yes | 2.5 |
| Four times the budget | 410; 1,900 | Yes | 1.2 |
| Unchanged | 3.5; 348 | No | 0.20 |

Neither prevents the pressure. It occurred in exactly the runs with slow writes; the switches may have caused those. Not built: a priority of the hot worker's flushes over those that the preload leaves behind in the other shards,
and a move that hands over the memory layers instead of flushing them.

## Further workloads

One run of 30 s each at commit 3406a9fd, on the VM of the last table. The first two keep the layers and the archive in memory.

| Workload | Read p50; p99 | Split read p99; longest | Commit p50; p99 | Floors | Concurrent floors | Split | Cores | Steal |
|---|---|---|---|---|---|---|---|---|
| `whole_log_journal_disk` | 0.20; 1.4 | 1.6; 7.8 | 3.3; 14 | 0.51; 1.0 | 2.6; 4.0 | 37 | 14.2 | 0.02 |
| `main_journal_disk` | 0.40; 6.2 | 18; 30 | 8.3; 31 | 0.44; 0.96 | 3.9; 6.9 | 40 | 16.6 | 1.9 |
| `failover`, full length | 0.26; 9.9, longest 760 | 11; 19 | 13; 647 | 0.50; 1.3 | 47; 90 | 38 | 14.6 | 0.33 |
| `inserts` | 0.28; 2.2 | 2.5; 5.6 | 8.3; 65 | 0.48; 1.2 | 15; 34 | 80 | 12.3 | 0.21 |
| `hot_rows` | 0.24; 3.7 | 2.7; 6.5 | 10; 129 | 0.49; 1.1 | 34; 62 | 56 | 13.3 | 0.30 |

**The disk is not the only limit.** In the first row it wrote in 0.13 ms, and the commit p99 was still 3.4 times the concurrent floor. The median of 3.3 was 1.9 to 2.1 on a fast disk at 59f664e7, on another VM.
That agrees with the known price of [sends from the leader's loop](early-frames.md#who-sends-the-frames): at a quarter of the scale, `sendto` had 766 of 3,218 samples of the log loops, against 335 of 2,208 at 54e35782.
The next step is therefore a sender that is neither that loop nor a pool thread that waits for a CPU, such as a polling thread with a reserved CPU. It was not built.

[The release's runs](main-job-steps.md#the-release) came later.
