# Secondaries flush their tails

## Problem

In one run of `full_size.toml` on separate machines, secondaries dropped their tails 121 times (78 with release 0.4.0), and the log servers routed 680 MB/s for catch-ups beside a log of 120 MB/s.
A primary frees its memory when its local flush ends. A secondary freed it only when it had adopted the manifest, after the upload, the pointer's commit and a poll.
So its tail was the shard's rate times the publication latency, about 1 s on an object store with S3's latency. That is more than the 30 MiB write buffer of those workers at 40 MB/s.

## Options

| Option | Result |
|---|---|
| The secondary asks its primary to flush | Not built. The primary already flushes every 200 ms; the latency of the publication is the cause |
| The secondary slows the writer | Not built. An outage of etcd or of the object store would then stop appends |
| A larger write buffer | Only moves the rate at which it starts |
| **The secondary flushes to local files** | Kept. A primary without a writer term already did so (*orphans*), and adoption already released them |

Two things had to change. An adoption refused the output of a running flush, which would have wasted most of them; the output now takes over the input's `covered_lsn`.
And a secondary merges no orphans, so it still drops its tail at 128 of them, or when unpublished files take half of their disk budget. Only an outage gets that far.

## Counts

The simulated cluster of `tests/simulation/storage_overload_test.cc` with disks of 300 MB/s: 20 s at 8 MB/s and 8 s at 2 MB/s, with a split. One run each; they are deterministic.

| Code | Dropped tails | Catch-ups, MB of log | Flushed, MB |
|---|---|---|---|
| Before | 35 | 203 | 305 |
| Flushes, up to 32 orphans, of layers from a 16th of the flush threshold | 8 | 169 | 431 |
| **Up to 128 orphans, of layers from a quarter of it** | **0** | **28** | |

The first limit was too low, because a secondary freezes small layers so that a manifest can release them. The catch-ups that remain start the replicas of the split's children.

**Cost.** A secondary whose buffer is 3/4 full writes its tail once more than before: 0.7 bytes for each byte of log in the second row. A promoted secondary rewrites its orphans before it publishes.
