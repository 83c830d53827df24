# Ingest while etcd or the object store is down

## Problem

On a small write buffer, an outage stopped appends and reads within seconds. There were four causes:

1. A secondary releases its layers only when a manifest is published, so it filled the buffer that it shares with primaries.
2. A flush needed a writer term and the manifest. A new, promoted or split shard has neither.
3. Each flush waited up to 2 s for the bases of its images.
4. Unpublished layers and the journal were limited to 4 GiB, which is 36 s of the main job.

## Options

| Problem | Chosen | Rejected without building |
|---|---|---|
| Secondaries | Drop the largest tails by a rewind, and resume after a newer manifest or 30 s | A fixed share of the buffer wastes memory where there are no secondaries. Flushing their tails doubles the writes of every overload |
| No term | Flush to an orphan, which already existed for ended terms, and rewrite it later | Renaming the file avoids the second write, but a layer that overlaps an adopted manifest needs the rewrite anyway |
| Hundreds of unpublished layers | Merge them locally by tiers, without images or uploads | Compaction uploads as it goes, and holds its permit while it waits |

An orphan is written only when the buffer is nearly full and the claim has taken 100 ms, so a normal split writes none.
Nothing is published until a rewrite ends with no orphan behind it. A flush therefore waits up to 2 s for a small rewrite, and not at all for a large one.
The rewrite needs as much disk again, hence the limit of 45%. If it keeps failing, the shard rewinds and ingests the log again.

## Measurements

The load of `bench/workloads/etcd_outage.toml` (8 MB/s, 500 reads/s) on two shard servers of 128 MiB, with the service paused by SIGSTOP.
Single runs on a busy machine, whose disk other work shared.

| Code | Outage | Warm replicas | Failed reads | Longest commit, s | Peak MiB of the shard servers |
|---|---|---|---|---|---|
| 9118511 | etcd, 120 s | Yes | 49,376 of 75,000 | 27.2 | 254 and 559 |
| 46902b6 | etcd, 120 s | Yes | 0 | 1.6 | 142 and 124 |
| 46902b6 | MinIO, 120 s | Yes | 0 | 1.2 | 124 and 122 |
| 46902b6 | etcd, 120 s | No | 0 | 9.6 | 118 and 119 |
| 46902b6 | etcd, 40 s | Yes | 0 | 0.3 | 126 and 126 |

In the fourth run the log fell to 1 MB/s for 10 s near the start of the outage, at a load average of about 100. Its cause is unknown: the
counters of backpressure were not recorded. They were in the last run, where no shard reported any pressure during the outage.

## Compaction debt and catch-ups

A shard's layer count from 2 to 4 times `max_layer_count` maps to a write pressure from 0 to 0.75, which leaves the writer a tenth of
its rate. It never reaches 1, because a stuck compaction makes reads slower but costs no memory.

A replica that catches up fills its write buffer at any rate of the writer, and reported a pressure of up to 1 for that. Stopping the
writer gains it little, so it now reports at most 0.3.

## Two wrong pages

`StorageModelTest.MatchesModelWithOutages` found, in one seed of 100, that a flush without the manifest rolled cached pages forward past
the pieces of the stored layers. Such a flush no longer rolls. My first guess had been image requests that a rewind puts out of order.
That was not the cause, but could also store a wrong image, so such requests are now ignored. 1,600 seeds pass since.
