# Requests that follow bytes

## Problem

With [shared confirmations](confirming-uploads-together.md), the price of a gigabyte of log still grew with the number of shards, and a busy neighbor still multiplied the bill of a slow database.
A trace of every request in the simulator's S3 model showed three causes:

| Cause | Requests |
|---|---|
| A publication confirmed its layer, its manifest and its pointer copy one after another | 12 writes and listings, of which 3 had data |
| Every shard flushed after 0.5 to 1 GiB of its *database's* log | With 384 shards, 86 publications a second of 1.5 MB each |
| A journal that recycled told every shard with a tail in it to flush | A slow database of 8 shards published 160 times an hour instead of 16 |

## Method

`build/cluster_simulation_test --gtest_filter='S3PriceTest.*'` runs the product's S3 client against a simulated server with 20 to 50 ms of latency. Sizes and rates are 1/256 of the defaults, so the requests of each second are those of a log of 128 MB/s.
Prices are $0.005 for 1,000 writes or listings and $0.0004 for 1,000 other requests, DELETE included. Shards are spread over 8 or 48 servers, so they hardly share a confirmation. Each figure is one deterministic run.

## Results

| Measure | Before | After | Target |
|---|---|---|---|
| Writes and listings of one publication | 12 | 6 | |
| A GB of log on 8 shards, with the default retention | Not run | $0.0014 | $0.0015 |
| The same with a window of 60 s | $0.0025 | $0.0019 | |
| A GB of log on 384 shards, with the default retention | Not run | $0.0032 | $0.003 |
| The same with a window of 60 s, and the history that was retained at the end | $0.042; 116 s | $0.0071; 86 s | |
| Publications of 8 shards at 3 KB/s in an hour, beside a log that recycles the journals every 40 s | 160 | About 16, as alone | |

With 8 shards, the flush rule does not apply, so that row is the gain of the single confirmation. With 384, it halves the price, and the flush rule divides it by three.
A window of 60 s makes each shard prepare a retention target, and so publish, every 15 s.
About $0.0006 of each figure are the markers of the cluster and of three log workers, whose rate does not grow with the log.

## One confirmation for a publication

The layers and the manifest are uploaded concurrently, then the pointer copy, and one round confirms them all before the transaction in etcd. A file counts as uploaded only after that.

The copy can now be in the store without a layer that went to a foreign server. A recovery already skips a copy whose manifest or new files are missing. It accepts a *corrupt* file, though, which is why the copy still follows the check of the local files.

| Option | Why not |
|---|---|
| One object for the layer, the manifest and the pointer | It saves 2 of the remaining 6 writes. But a layer outlives thousands of manifests and would keep one alive, and every reader, the collector, the backups and the recovery would need both layouts until version 8 is gone |
| No pointer copy | A recovery would return a shard to its backup, and need the archive for up to 5 minutes of log that the shard had already published |

## The limit on unflushed log

The limit bounds what a replacing replica must read, and that replica reads the database's whole log. So the price and the failover time of a shard without a warm replica pull against each other.

A shard with less than 1/48 of the hash space now multiplies the limit in proportion, by at most 8. Nothing changes up to 48 shards, and up to 64 the journal still covers the limit. A narrow shard that is busy reaches 128 MiB of its own first.

**Cost.** With 384 shards at 120 MB/s, a cold shard's replacement reads up to 7 GB of log instead of 1 GiB, most of it [from the archive](archive-read-ahead.md). That failover was not timed.

| Option | Result |
|---|---|
| The plain limit also for a shard that buffers more than 1/48 of it | $0.0044 with 384 shards: memory counts indexes too, so every shard passed that size in half the time. Removed |
| The factor for every shard with few bytes of its own | It would lengthen the failover of the seven quiet shards beside a hot one eightfold, and save $0.0003 |
| One object for the tails of a worker's shards | 384 shards on 200 workers are two for each |

## A tail that leaves the journals

Since [the read-back](read-back.md), a journal verifies an archive object before it drops the entries, and restores a damaged one. Such an object now counts as a durable copy, as a layer does.

This deleted the leader's pins, the report of each open primary every minute, the followers' reports of their trims, and the copying of published tails in the journal. A closed shard still flushes once when its tail has left the leader's journal, so that its first read needs no archive object.

**Cost.** [An earlier fix](bugs/bug-archive-is-only-copy-of-tail.md) covered one more fault. A tail is now [lost](bugs/bug-archive-damage-loses-unflushed-tail.md) if its object is damaged *after* the read-back, and the shard fails over, or its server loses the tail in memory and in its spool, before the next flush, at most an hour later. A closed shard depends on the object from the trim until its flush.

## Collection and usage

A collection now runs beside the rounds of retention, as a release does, and keeps the permit of the round that started it. A backup that a step of retention has overtaken starts again; it failed the release before, in most rounds with a window of 60 s.

`database usage` lists the archive's directories 64 at a time, and remembers the size of each that is complete. Seven days of 120 MB/s are about 18,000 directories: 10 s for a controller's first call (calculated), and two listings for each later one, beside those of the layers.
A counter in the log's state was rejected: three replicas upload, objects overlap, and the controller removes them, so it would drift from the bill.

## What is left

- Tails of different logs do not share an archive object. One costs 4 writes and listings every 5 minutes, or $0.17 a month. A shared object would have to be rewritten whenever one of its databases is deleted.
- **A slow database misses its target of $0.40 a month.** Twelve of them on 32 servers took 6,496 writes and listings and 13,617 other requests in two hours: $1.14 each, or $0.88 without the writes of the cluster's marker.
  About 45% of the remaining writes are publications, 30% the archive, and the rest backups and collections. Creating such a database with one shard would remove most of the first part.
  One database beside a busy log in an otherwise quiet cluster cost $2.40, against about $17 before, by the difference of two runs; the second figure reuses the first's run without the slow database.
- **The fleet's usual busy database costs more for each GB than the largest.** Eight logs of 3.3 MB/s on 16 shards took 25,456 and 63,363 requests for 24 GB: $0.0064, or $0.0052 without those writes. Each shard flushes by age about once a minute, with 12 MB,
  and each archive object has its own confirmation. Both measurements were temporary variants of `S3PriceTest`.
