# Layers, compaction and the disk cache

## Problem

A split must copy nothing, a shard can hold 2 TB, and a cold read should need few blocks, at a write
amplification of at most 4.

## Measurements

`storage_benchmark --page-count 150000 --ingest-seconds 7 --cold-read-count 64000`, on an otherwise
idle VM with 32 AMD EPYC vCPUs, three runs each, with an image every 128 deltas. It imports 1.2 GB,
ingests 500,000 generic deltas of about 100 bytes a second with Zipf 0.99, and then reads uniformly
at depth 32, with 79% misses of the page cache. The files fit in the kernel's cache, so only the
direct I/O row reads from the device. Write amplification counts rewrites of the imported pages
too. The first and last rows are commit 7252775, the others d74a017.

| Variant | Write amplification | Blocks per cold read | Cold reads/s | Loop CPU per cold read |
|---|---|---|---|---|
| Fanout 8 | 2.38 to 2.41 | 1.9 to 2.8 | 62,000 to 85,000 | 12 to 16 µs |
| Fanout 8 | 2.37 to 2.39 | 2.2 to 2.5 | 67,000 to 77,000 | 13 to 15 µs |
| Fanout 4 | 2.41, 2.41, 5.58 | 2.4 to 2.5 | 69,000 to 76,000 | 13 to 15 µs |
| Fanout 8, direct I/O | 2.41 to 2.44 | 2.8 to 3.0 | 21,000 to 26,000 | 39 to 47 µs |

- **Fanout 8.** Fanout 4 saved no block read, and in one run rewrote the imported pages. A run this
  short has only one or two tiers. For 1,000 flushes of equal size, `compaction_policy_test.cc`
  shows that the policy writes each byte at most 4 times with at most 24 layers, without images.
- **Buffered I/O.** With direct I/O the median read during ingest took 0.4 to 3 ms instead of 24 to
  35 µs. Buffered writes have their own cost: on a busy VM, half of the process's CPU time went to
  blocking I/O threads, mostly to clear fresh pages for the kernel's cache, and the write buffer filled.
- **The goal of 60,000 cold reads/s from the device is missed** by a factor of 2.5. Each page needs
  two or three blocks, and a direct read costs the loop about 13 µs. Fewer blocks need more images
  or leveled merges, which both cost write amplification. Neither has been built.
- **Ingest** cost 183 to 191 ns a piece. With 32-byte hash slots instead of 40, and a prefetch of the
  next slot and of the arena, it costs 151 to 157 ns; these were not measured separately. The goal was 100.
- **A cached read** costs 1.4 to 1.7 µs over 128 MB of pages, including the CRC of a page that is
  not in the CPU's cache.

## Choices without a measurement

- The filter is part of the index leaf, so one cache entry answers both questions. It has a second
  item for keys with a base, which tells a read how many layers to read concurrently.
- Barriers stay in their layer's own index. A global index would have to be copied for each snapshot.
- Images for retention and for FSM pages go through the in-memory layer. That bounds their memory and
  needs no second writer, but lets a layer hold LSNs below its start.

## Bugs that the model test found

The first 15 seeds showed one failure, and 600 seeds showed these:

1. A merge dropped a copy barrier while the images of its materialization were in a newer layer. The
   next merge of the oldest layers then replayed the key's deltas onto an empty value, and stored the
   wrong result as an image.
2. A former primary that did not yet know of its successor refused FSM reads as too old, because it
   lacked the successor's images. Any such refusal now reloads the pointer.
3. Adoption of a manifest failed if that was replaced and collected meanwhile. It now retries.
4. Preparation scanned all layers once for each copy barrier. It now scans once.

I first blamed the stuck publications on a fencing reply that arrived after a new promotion, and
guarded against that; they were in fact item 4. One seed still missed the test's limit of 20 simulated
seconds, and finished after 27 with a 128 KiB disk cache. The test now waits until the object store is
idle, for at most 5 minutes, and then requires the same final state.

An independent review found that replacement less strict: it added the check that the stores become
idle, but allowed 15 times as long for the publication. On the later code, seeds 1 to 600 with faults
publish within 7 s with the 128 KiB cache and within 4 s with the 8 MiB cache. The limit of 20 s is
therefore back for every seed, and the check for idleness follows it.

A scripted test found that a child fetched 72% of its parent's bytes for half of the range, because
the chunks around index leaves were fetched twice.
