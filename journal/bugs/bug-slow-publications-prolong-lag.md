# A shard that waits for its publications lags for seconds without slowing the writer

Found by the cluster simulator, in seed 201,365 of commit 74d69ec and seed 9,140 of da3cc13. The writer is [now slowed](#fix-of-the-lag-limit), but the catch-up can still take minutes.

## How it shows

5 s after an overload, one shard is still seconds behind, with an idle CPU. Reading every key fails after the client's 2 s, or takes 5.3 s. No answer is wrong.
This is rare: 1,000 other seeds with a forced overload all passed.

## Cause

Both seeds allow only 128 KiB of unpublished layers, and have a write buffer of 128 or 256 KiB. A publication is three consecutive uploads, each with about ten requests
for the store's markers. At up to 40 ms for a request, it takes 0.5 to 1.3 s. The worker therefore ingests about as much as the workload's 100 to 160 kB/s, and keeps the backlog of the overload.

The writer is hardly slowed. The permitted lag is a number of bytes, and the write pressure of a replica that is catching up leaves the writer at least 490 kB/s.
In the first seed a migration also moved the parent of a split, so its children started from an older manifest.

My first guesses were a lack of CPU, and a fault that had not been healed. Logging each flush and each step of a publication excluded both.

A real server allows unpublished layers on 45% of its disk. It is affected only if that space fills, and the object store then takes less than about 1 MB/s.

## Options

At first none was tried, because each changes all servers for the sake of this case.

| Option | Risk |
|---|---|
| Limit the lag in seconds | A slow object store would stop appends, which are promised to continue without it |
| Release a layer's disk space after its upload, before its publication | Merges of unpublished layers would come to depend on the object store |
| Upload the manifest together with its layers | `metadata recover` reads manifests that were never published, and this would add ones without layers |

## Tests

`SlowPublicationTest.ShardAtItsLimitOfUnpublishedBytesCatchesUp` expects the failure. `ShardWithSpareDiskCatchesUp` differs only in that limit, and passes.
The simulator's check is unchanged, so a long run can still have such seeds.
Of seeds 1 to 100,000 at 71694f7, only 46,407 failed. It has this symptom, with 9.5 s; its cause was not traced.
Seed 3012642 of 4dff9b8c has it too, as the only failure of about 14,000 seeds: for 11 s its shard reports a write pressure near 1 and ingests 25 kB/s, while the writer continues.

## Fix of the lag limit

The bug was worse than its title. In `SlowPublicationTest` the shard ingests 85 kB/s and the writer sends 350, so the lag grew for as long as the test ran. The leader always allowed 24 MiB more than the lag with which
a shard returned, and 24 MiB are five minutes of such a shard's ingest.

That allowance exists because a healthy shard reports only every 8 MiB. One under write pressure reports every 10 ms. While a shard reports pressure, and for 1 s afterwards, the allowance is now what it ingests in 0.5 s, and at least 64 KiB.
The existing rule then applies at every rate: the writer gets 3/4 of the shard's rate until the shard has caught up. No message changes.

`SlowPublicationTest.ShardThatIngestsLessThanTheWriterSendsSlowsItAndCatchesUp` fails without that.

**Cost.** A writer loses that burst of 24 MiB under write pressure. If a recovering shard can ingest nothing, the writer waits until the shard stops reporting, for 10 s. Before, only a log above 2.4 MB/s did.

**Still open.** The test's shard has a lag of 3 MB when its grace period of 5 s ends, and reduces it by 20 kB/s. `ShardAtItsLimitOfUnpublishedBytesCatchesUp` therefore still expects its failure. No limit on the writer can pass it:
the outage alone leaves 1 MB, which takes 12 s to ingest, and the test allows 7. It needs faster publications.
