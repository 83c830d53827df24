# Splitting a shard of 268 million pages

This describes the staged split of release 0.1, which [split-in-place.md](split-in-place.md) replaces.

## Problem

A split must finish within 30 s for a shard of 2 TB, under 120 MB/s of log. The main job's shard of
0.5 GB took 7.5 to 9.0 s, and the generator could not model more pages than it had memory for.
[earlier-figures.md](earlier-figures.md#separate-machines) has the machines and the final figures. Each figure below is one
run on VMs whose speeds vary.

## A database without memory for each page

| Option | Verdict |
|---|---|
| Import 8 KB pages as a base backup | 2.2 TB through the log; not run |
| Sparse relations with few stored pages | The indexes and the layer count would be those of a small shard; not run |
| Page images with holes, 32 in a record (chosen) | 75 bytes of log for each page. A page is a function of its key; only the LSN of each record is kept |

One shard ingested 268 million such pages in 129 to 145 s. The load's writes go to 0.5 GB of ordinary
modelled pages in the same shards, so the static pages have one version each.

## Bottlenecks, in the order found

1. **Children prefetched their half of every layer** at 200 MiB/s before the commit, up to the 20 s
   limit of the warm-up. They now read at most 2,048 hot keys, for at most 2 s. A migration still
   prefetches. The cost is on-demand fetching after the cutover: at 2 TB, uniform reads of static pages
   had a p99 of 1.5 s over the run, and 974 MB were fetched in the next 10 s. Filters are in the index
   leaves, so a cold read fetches a leaf of every layer, in chunks of 128 KiB.
2. **Each piece of a 32-image record stored the 31 other block numbers.** Decoding them led the shard
   worker's profile. XLOG records no longer store them. 16 million pages loaded in 38 s before and in
   16 s after, but compression and larger VMs arrived between those two runs.
3. **Catch-up did not converge when one shard received all 120 MB/s.** The split ended only after the
   load did, for every size:

   | Setup | Static pages | Log MB/s achieved | Split, s |
   |---|---|---|---|
   | Uncompressed layers, 4-core shard servers | 16 million | 73 | 47 |
   | Compressed, 8-core shard servers, 95 MB/s between two VMs | 16 million | 92 | 31 |
   | 120 to 220 MB/s between two VMs | 131,072 | 91 | 25 |
   | The same, left child on another server | 131,072 | 109 | 31 |
   | Everything on one 8-core VM, directory store | 268 million | 66 | 21 |

   The parent's published position was 600 MB of log behind, because its uploads took the whole link.
   The children started there, beyond the 256 MiB that the journal retains, so each read the archive
   through the log server at about 60 MB/s. Reads of the parent timed out in three of these runs.
   My guess that the shared worker was the cause was wrong: moving the left child raised the log rate
   and did not shorten the split. The rule stays, for workers that ingest more than 50 MB/s.
   **This case is unsolved.** Children should join the live stream at the stage entry and adopt the
   parent's manifest later, as a secondary does; that needs no catch-up and was not built.
4. **With the main job's distribution** the large shard gets about 39% of the log, and the log rate held.
   A first series on one long-lived cluster still varied without relation to size: 30.0, 4.6, 4.7, 30.4
   and 9.3 s from 1 GB to 2.2 TB, and 13.8, 50.9 and 68.0 s for 1, 2 and 4 GB of incompressible pages. The
   object store answered uploads with status 500 during the first of these, and two flushes of the
   parent exceeded their 15 s. For the series in the docs, the log keeps its journal while a split is
   staged, and each run has a new cluster. The gains of those two changes were not measured separately.

## A mistake in the first crash run

Two of three shard servers had failed to start, so one server held all shards and both children. It
was killed when the children were placed, and started again at once. The split of 268 million pages
committed after 4.2 s with no wrong read, but reads of other shards timed out while ten shards
replayed their log, and the run averaged 88 MB/s.

## The billion pages

The VM's disk was nearly full before the load ended, so I moved 4 GB of old archive objects to another
file system and left symbolic links. Nothing else was changed during the run.

## The cost of fetching on demand from S3

In the main job on separate machines, the splitting shard's longest read was 18 to 110 ms before the split and
230 to 4,800 ms during it, at half of the job's rates. At the full rates, which saturate those machines, reads took up to
14 s after the cutover. The slow seconds start at the cutover, so I attribute them to the children's fetches; 2,048 hot keys
cover little of a Zipf distribution. I did not run the former prefetch on the same machines. A prefetch of the newest
layers that is bounded in bytes, or children that read from the parent's disk cache, should reduce this.
