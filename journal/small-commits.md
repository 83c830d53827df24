# What limits a commit

## Problem

With `wal follow` as its synchronous standby, pgbench is to reach the rate of `ANY 1` of two stock standbys. **It has 0.6 to 0.8 of that, and no option below changed it.**
The main job's commit and CPU targets are missed too.

Unless stated otherwise, figures are from a VM with 32 Zen 5 vCPUs at a load average of 13 to 60. They show proportions, not the product's speed.

## The device

Three bare writers start a direct, durable write together, each on its own file. The virtio disk has one queue and no FUA, so each needs a write and a flush. Medians of 500 rounds, in us:

| Method | 4 KiB: first; last | 64 KiB | 100 KiB |
|---|---|---|---|
| One writer alone | 194 | 232 | 248 |
| **io_uring with `RWF_DSYNC`, as the journal does** | 231; 291 | 295; 361 | 324; 385 |
| The same, polling | 192; 239 | 260; 305 | 285; 328 |
| Blocking `pwritev2` | 211; 307 | 274; 368 | 304; 390 |
| io_uring, a write and then `fdatasync` | 312; 423 | 368; 475 | 407; 511 |

The stock quorum waits for two messages and the first of two such writes. pagestore waits for six messages and the last of three. So with all on one device and one client,
it needs about 80 us and four wakeups more, and a ratio of 1 is out of reach. At 50 us a wakeup, the bound for a transaction of 1.6 ms is about 0.85.

## One commit

System calls traced with `perf`, for one typical append of 8 KB each. Times are in us.

| Step | 1 client | 16 clients |
|---|---|---|
| Source to follower command | 78 | 16 |
| Its parsing and encoding | 92 | 14 |
| To the leader | 86 | 22 |
| Validation, up to the first send | 139 | 23 |
| Until the last replica submits its write | 178 | 108 |
| Until the last write completes | 319 | 291 |
| Replies to the leader | 95 | 49 |
| Acknowledgement, and report to the source | 233 | 73 |
| Total | 1,220 | 596 |

The same code is six times slower after a sleep of 2 ms. I therefore expected most from polling.

## Options

`bench.synchronous_standby` on an **idle** VM with 32 vCPUs: two alternating runs of 2 s, in transactions a second. Commit 075a2018 has the switches.

| Variant | 1 client | 16 clients |
|---|---|---|
| Stock quorum | 612; 626 | 4,425; 4,710 |
| **Unchanged** | 557; 426 | 3,598; 3,194 |
| A. The commit index waits up to 10 ms for the next entry | 465; 378 | 3,565; 3,457 |
| A, and the log workers always poll | 414; 486 | 3,565; 3,478 |
| A, and one write at a time | 485; 372 | 3,333; 3,388 |
| A, polling, one write, and validation of 64 KiB on the loop | 511; 377 | 3,551; 3,369 |
| A, polling, and a durable end each second (unsafe) | 410; 430 | 3,199; 3,247 |

Every difference is within the spread, which hides gains below about 20% for one client and 10% for 16. The slow code after a sleep was presumably an effect of the busy machine.

A halves the requests to followers. At `--scale 0.01` the log servers took 0.85 and 0.78 cores with it, and 0.91 and 0.75 without; but commits then took over 2 ms, so few such requests were due.
It is rejected [again](leader-thread.md#requests-that-carry-only-a-commit-index), and is in cc1ef511 with a test. With its timing, `FullLinksMoveEveryStreamToFollowerAndBack` has a read of 621 ms against a limit of 600,
whose cause was not found, and `CatchUpThatOutlastsGracePeriodDoesNotStopCommits` failed as it did for other seeds.

The target of 0.5 cores at that scale allows 375 us for each append. Each follower alone takes 145 us, mostly in the kernel.

## Changes that were kept

| Change | Reason | Gain alone |
|---|---|---|
| A writer sends its only pending append at once | `wal follow` first registered its next wait for the source | Not measured; at most the 14 to 92 us above |
| A writer compresses four appends at once | One thread compresses under 620 MB/s, and idles during two wakeups for each append | Not measured |

## The archive's codec

zstd takes 16% of the log servers' CPU time in the main job. Size and MB/s of one core, for blocks of 96 KiB, as the best of four passes:

| Codec | Generator | pgbench |
|---|---|---|
| **zstd, level 1** | 0.49; 408 | 0.35; 385 |
| Level -1 | 0.54; 519 | 0.39; 481 |
| Level -3, with Huffman literals | 0.51; 507 | 0.38; 471 |
| Level -7 | 0.62; 809 | 0.53; 636 |
| LZ4 | 0.62; 620 | 0.51; 569 |
| LZ4, acceleration 4 | 0.63; 1,100 | 0.53; 639 |

Level 1 stays: half of its CPU time costs a quarter to a half more bytes, which are written, read back and stored, and the device is the scarcer resource.
A faster LZ4 for appends would keep a journal from reproducing its older entries from the archive.

## Large appends

Single runs on idle VMs with 32 vCPUs, before the two kept changes.

| Case | Result | Limit |
|---|---|---|
| `main.toml`, all files in memory | Commit p50 1.56 ms, p99 4.9; floor 0.53 | Threads. An append passes three pool threads in series: the client's send, the validation, and a send to each follower. The leader's pool spends 26% in `sendto` and 17% in futexes, against 9% in validation, and waits 0.6 cores for CPUs |
| `main.toml`, disks with 1.3 to 2.4 ms a write | p50 9 to 13 ms, p99 283 to 590 | The device, at 555 MB/s of writes and 267 of reads in one run. The read-back explains 70 of those reads; catch-up routing took 1.2 cores meanwhile, so the rest is presumably for new replicas |
| `wal append` of 0.2 GB, two runs | 264 and 250 MB/s: 2.7 and 2.5 times stock recovery | Not attributed. In 0.77 s the client took 0.66 CPU seconds and the log servers 3.9. On the busy VM, 43% of the latter was the first touch of memory |

With the kept changes, `whole_log_360.toml` for 12 s held 206 MB/s, at 3.6 cores of steal and 0.7 ms a write. In its last 10 s neither the shards nor the archive delayed appends.
On the busy VM, half of the log servers' time was `fallocate` of the growing journals in tmpfs.

The next trial is to validate and send appends of up to 256 KiB on the loop while that has spare time, which removes six wakeups. `PS_INLINE` and `PS_PARALLEL` of the commit above do so unconditionally, and were not run on the main job.
