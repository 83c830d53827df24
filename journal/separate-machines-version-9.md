# The main job of version 9 on separate machines

## Questions

One machine has one disk, no links, and CPUs that servers and the generator share, so it cannot answer these.

1. Where does the time of `main.toml`, `whole_log.toml` and `full_size.toml` go with append admission, summary layers and batched confirmations? [The starting point](separate-machines.md) precedes them.
2. Does [the stream loop](stream-loop.md) raise the read p99 when log servers share no CPU with the readers?
3. What do compressed streams, link priorities and the device scheduler change on the same hosts?
4. On one set of hosts, in alternating runs, is `full_size.toml` slower after these changes, and what does the loss of the hot shard's server cost?

The smallest cluster that answers them is that of the starting point: three log servers, four shard servers, a generator, a controller and six store hosts.

## Method

Three sets of AMD EPYC VMs, with 8 cores for each server and for the generator, a disk each, TLS between nodes, and the S3 model at S3's latency. Their network is a tunnel on their own cores, with round trips of about 2 ms.
**The sets differ, so only rows of one set are comparable.** Links carried 175 to 280 MB/s in the first two. In the third, one log host's link carried 70 MB/s, and hosts lost up to 2.6 cores to steal.
Each row is one run with `tools/deployment`. `full_size.toml` has 24 GiB on 3 GiB of memory, and starts at once after its preload. **No answer was wrong.**

| Variant | Commit |
|---|---|
| Start | a232e011: append admission, summary layers, batched confirmations |
| Streams | f5172fc9: the start with the stream thread, LZ4, one connection for each server and a lasting delegation, all always on |
| Links | 6198a7d4: the start with compressed replies, shared reads, and copies that turn to the store |
| Storage | 881fc80a: the start with flushing secondaries and publications in one round |
| All | 35b755df: these three with the stream thread off, the device scheduler and the memory account |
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
| | `main` | Release 0.4.0 | 82 | 4,096 / 9,678 | 32 / 377 | 434 | 0 |
| | | All | 120 | 12 / 1,262 | 6.8 / 737 | 244 | 0 |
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

## Wrong guesses

- **The generator was a bottleneck in the first two sets.** It ran its local floors, which took two of its eight cores, and its own delay had a p99 of 250 to 460 ms in the second set's `main`. That is most of those read p99s.
  The tool now skips them, and that delay fell to 1.6 ms.
- **The hot shard's loop was not the limit,** as it had been at the starting point. Its host's loops were 42 to 56% busy while its link sent 235 to 278 MB/s.
- **One pair of runs blamed the copies that turn to the store** (84 against 120 MB/s). The next pair had the opposite order, and so did `main` and `full_size`. Runs of one variant on one set differ as much as the variants do,
  probably by which host leads the log and holds the hot shard. The diversion stays, unproven.
