# The main job of version 9 on separate machines

## Questions

One machine has one disk, no links, and CPUs that servers and the generator share, so it cannot answer these.

1. Where does the time of `main.toml`, `whole_log.toml` and `full_size.toml` go with append admission, summary layers and batched confirmations? [The starting point](separate-machines.md) precedes them.
2. Does [the stream loop](stream-loop.md) raise the read p99 when log servers share no CPU with the readers?
3. What do compressed streams, link priorities and the device scheduler change on the same hosts?
4. On one set of hosts, in alternating runs, is `full_size.toml` slower after these changes, and what does the loss of the hot shard's server cost?

The smallest cluster that answers them is that of the starting point: three log servers, four shard servers, a generator, a controller and six store hosts.

## Method

Four sets of AMD EPYC VMs, with 8 cores for each server and for the generator, a disk each, TLS between nodes, and the S3 model at S3's latency. Their network is a tunnel on their own cores, with round trips of about 2 ms.
**The sets differ, so only rows of one set are comparable.** Links carried 175 to 280 MB/s in the first two. In the third, one log host's link carried 70 MB/s, and hosts lost up to 2.6 cores to steal. The fourth had links of 191 to 236 MB/s, and up to 0.9 cores of steal in the runs that were examined.
In the first table, each row is one run with `tools/deployment`. `full_size.toml` has 24 GiB on 3 GiB of memory, and starts at once after its preload. **No answer was wrong.**

| Variant | Commit |
|---|---|
| Start | a232e011: append admission, summary layers, batched confirmations |
| Streams | f5172fc9: the start with the stream thread, LZ4, one connection for each server and a lasting delegation, all always on |
| Links | 6198a7d4: the start with compressed replies, shared reads, and copies that turn to the store |
| Storage | 881fc80a: the start with flushing secondaries and publications in one round |
| All | 35b755df: these three with the stream thread off, the device scheduler and the memory account |
| Final | 51d1d34f: all, and a few fixes |
| Peers only | All, but copies never turn to the store (30642c2e) |

## Results

Times are p50 / p99 in ms.

| Set | Workload | Variant | Log MB/s | Commits | Reads | Splitting shard's p99 | Failed reads |
|---|---|---|---|---|---|---|---|
| 1 | Bare servers | | | 9.6 / 20 | 1.7 / 15 | | |
| | `main` | Start | 120 | 10 / 164 | 4.4 / 93 | 21 | 0 |
| | `whole_log` | Start | 103 | 4,719 / 6,423 | 2,015 / 9,306 | 3,441 | 232,819 |
| | `full_size` | Start | 120 | 15,729 / 24,642 | 22 / 2,015 | 199 | 60,147 |
| 2 | Bare servers | | | 5.6 / 27 | 2.2 / 4.9 | | |
| | `main` | Start | 120 | 33 / 500 | 28 / 508 | 141 | 0 |
| | | Streams | 120 | 13 / 116 | 33 / 356 | 65 | 0 |
| | | Links | 120 | 12 / 1,311 | 21 / 324 | 66 | 0 |
| | `whole_log` | Streams | 120 | 11 / 389 | 18 / 328 | 44 | 0 |
| | | Links | 90 | 5,046 / 9,405 | 180 / 2,163 | 279 | 0 |
| | `full_size` | Storage | 71 | 14,549 / 53,210 | 6.8 / 168 | 47 | 0 |
| 3 | Bare servers | | | 7.8 / 27 | 2.0 / 4.8 | | |
| | `main` | All | 120 | 12 / 1,262 | 6.8 / 737 | 244 | 0 |
| | | Peers only | 81 | 7,340 / 11,524 | 137 / 573 | 1,245 | 0 |
| | `whole_log` | Start | 43 | 12,583 / 20,972 | 13,763 / 18,088 | 18,727 | 30,861 |
| | | Streams | 120 | 24 / 1,163 | 131 / 8,061 | 1,016 | 36,680 |
| | | All | 84 | 4,915 / 9,213 | 516 / 8,913 | 7,274 | 118,040 |
| | | All | 120 | 13 / 2,654 | 141 / 12,059 | 3,899 | 15,139 |
| | | All, with `--stream-threads` | 74 | 7,274 / 12,399 | 2,753 / 14,287 | 11,403 | 110,011 |
| | | Peers only | 120 | 877 / 2,589 | 97 / 3,604 | 2,294 | 0 |
| | | Peers only | 115 | 1,360 / 2,884 | 1,655 / 11,534 | 3,539 | 173,788 |
| | `full_size` | All | 80 | 32,768 / 45,016 | 8.8 / 1,901 | 254 | 0 |
| | | Peers only | 60 | 45,613 / 68,036 | 9.0 / 623 | 893 | 0 |

### Against release 0.4.0

The fourth set, in alternating runs with the same seeds. Bare servers committed in 4.4 / 9.1 ms, and read in 2.2 / 4.9. A rate above 120 includes a backlog of the warm-up.

| Workload | Code | Log MB/s | Commit p50 | Commit p99 | Read p99 | Splitting shard's p99 | Failed reads |
|---|---|---|---|---|---|---|---|
| `main` | Final | 120; 120; 120 | 9.0; 16; 7.4 | 1,196; 1,671; 1,835 | 178; 680; 197 | 26; 901; 33 | 0 |
| | 0.4.0 | 120; 121; 120 | 260; 11; 8.2 | 1,942; 188; 311 | 123; 154; 64 | 113; 18; 40 | 0 |
| `whole_log` | Final | 120; 125; 95 | 9.1; 26; 573 | 1,343; 1,999; 7,078 | 143; 207; 215 | 565; 909; 328 | 0 |
| | 0.4.0 | 95; 100; 116 | 12,452; 11,534; 3,015 | 15,855; 12,888; 7,733 | 3,572; 3,080; 4,588 | 512; 1,065; 258 | 1,371; 0; 0 |
| `full_size`, one pair | Final | 66 | 39,322 | 60,812 | 137 | 229 | 0 |
| | Start | 50 | 18,088 | 70,597 | 324 | 137 | 324 |

**`whole_log` no longer collapses, but `main` is worse than on 0.4.0 in its read p99, and in two of three commit p99s. The splitting shard's p99 has not improved in either.**

In one more run of `whole_log`, the hot shard's server was killed 0.2 s after the split began, instead of the intended second before it. No read failed. Around the event, the longest read took 1.3 s and the longest commit 1.2 s, on top of a backlog from the warm-up.

## Where the time goes

The final code on the fourth set: the first run of `main`, and `full_size`. The limit is the time in which the slowest link to a log host, 191 MB/s, carries the log once. A pair of figures is the median host's and the busiest's.

| | `main` | `full_size` |
|---|---|---|
| Duration; limit | 30 s for 3.6 GB at the offered rate; 19 s | 120 s for 7.9 GB; 41 s |
| Half, 90% and all of the servers had finished after | 29.9; 29.9; 29.9 s | 120.8; 120.8; 120.8 s |
| Commit p50 / p99; bare | 9.0 / 1,196; 4.4 / 9.1 ms | 39 / 61 s, from the schedule |
| Read p50 / p99; bare | 5.6 / 178; 2.2 / 4.9 ms | 6.9 / 137 ms |
| Log servers: cores in user mode, in the kernel, loops busy | 1.0; 1.6, 0.5; 0.7, 21; 24% | 0.6; 0.9, 0.3; 0.5, 17; 19% |
| Their sent MB/s, disks busy | 165; 175, 30; 34% | 83; 96, 24; 27% |
| They waited for | Shards: the writer was slowed for 24% of the time | Shards: 100% |
| Shard servers: cores in user mode, in the kernel, loops busy | 2.4; 2.7, 1.4; 1.7, 41; 58% | 2.5; 2.7, 1.2; 1.3, 52; 64% |
| Their sent MB/s, disks busy | 82; 91, 8; 18% | 93; 137, 64; 68% |
| They waited for | A saturated loop for 21% of the time; 19% of the reads waited for their LSN | Write pressure for 87% of the time, and the disk: 46 misses were waiting on average |
| Bytes for each byte of log: replication, streams, layers from peers, uploads, downloads | 1.44, 1.33, 0.81, 1.47, 1.25: **6.3** | 1.45, 1.32, 1.87, 2.69, 3.09: **10.4** |

No host has a long tail, because the writer waits for the slowest shard, and so all finish together.

## What stands in the way

1. **`main` loses its p99s in its first ten seconds.** All three runs stalled once between seconds 3 and 9, and most later seconds had p99s of 15 to 70 ms. Each run divided three shards into partitions, and started its delegation.
   Those probably cause the stall, which was not traced. Partitions that exist before the load, and a first move that takes its memory layers along, are not built.
2. **Each layer crosses the network at least twice:** once as an upload, and once to the warm replica, which has already ingested the same pieces. With the archive, that is over half of all bytes in `main`, and three quarters in `full_size`.
3. **Some reads at a split take 0.8 to 6 s,** in every run of the final code with the data in memory. Release 0.4.0 had such a read in one of its three runs of `main`. The cause is not known.
4. **`full_size` is limited by flushes and merges,** although no disk, loop or link is full. The start reached 120 MB/s on the first set and 50 on the fourth, so the hosts matter more than the changes.

## Wrong guesses

- **The generator was a bottleneck in the first two sets.** It ran its local floors, which took two of its eight cores, and its own delay had a p99 of 250 to 460 ms in the second set's `main`. That is most of those read p99s.
  The tool now skips them, and that delay fell to 1.6 ms.
- **The first three runs of release 0.4.0 measured nothing.** Its generator ignores `PAGESTORE_CONTROLLER`, and started a whole cluster on its own host. They are omitted; that release needs `--controller`.
- **The hot shard's loop was not the limit,** as it had been at the starting point. Its host's loops were 42 to 56% busy while its link sent 235 to 278 MB/s.
- **One pair of runs blamed the copies that turn to the store** (84 against 120 MB/s). The next pair had the opposite order, and so did `main` and `full_size`. Runs of one variant on one set differ as much as the variants do,
  probably by which host leads the log and holds the hot shard. The diversion stays, unproven.
