# When and where to make page images

## Problem

A read replays a page's deltas since its last image. An image costs 8 KB, about 80 deltas, and one
page can get 277,000 deltas a second. The event loop that ingests also serves reads, so any work for
images delays them.

## The interval

`storage_benchmark --page-count 150000 --ingest-seconds 7 --cold-read-count 64000`, on an otherwise
idle VM with 32 AMD EPYC vCPUs, three runs each: 500,000 deltas and 20,000 open-loop reads a second,
both Zipf 0.99, latencies including the warm-up. The first row is commit 7252775, the others d74a017.

| Deltas per image | Images/s in ingest | Write amplification | Pieces per read | Read p50 | Read p90 | Read p99 |
|---|---|---|---|---|---|---|
| 32 | 7,800 | 3.6 | 13 | 35 to 193 ms | 185 to 491 ms | 210 to 539 ms |
| 128 | 1,700 | 2.4 | 17 | 24 to 27 µs | 1.0 to 2.4 ms | 3.4 to 7.5 ms |
| 512 | 330 | 2.1 | 19 | 16 to 18 µs | 56 to 64 µs | 1.3 to 1.9 ms |
| 128, one page with 55% of the deltas | 2,800 | 2.6 | 15 | 17 to 22 µs | 1.2 to 1.5 ms | 4.3 to 6.1 ms |

I expected more images to make reads faster. They hardly change the replay, because the page cache
already limits it for the pages that are read often. Instead the latency followed the number of
images. Replay was on the thread pool from the start, but for each image the loop still traversed the
list of deltas and woke a thread.

The default is 256, between the two usable rows, and was not itself measured. With 512, a page that is
not cached can need 1,000 deltas from each layer, and this benchmark is too short to show that cost.

## Batching

Commit 660acf2 leaves the traversal to the thread pool, makes one offloaded call every 2 ms for all
pending images, and starts at most one load of a base in each iteration of the loop, also in merges.
The three changes were measured only together, and only on a busy VM (load average 40 to 57), with
`--page-count 50000 --ingest-seconds 5 --image-delta-count 128`, alternately:

| Read p50, p90, p99 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 24 µs, 197 µs, 3.3 ms | 59, 203, 228 ms | 24, 361, 411 ms |
| After | 17, 54, 297 µs | 21 µs, 2.1 ms, 8.2 ms | 24 µs, 3.1 ms, 35 ms |

Each pair improved, but the noise is far larger than the goal of 0.3 ms, which only one run met. Only
the runs before the change included a compaction, so the comparison overstates the gain.

## A bug in the batching

The new code took a page's base from the start LSN of the in-memory layer, and the deltas from that
layer. A layer that starts during an import has start LSN 0, while the imported page can be in an
earlier layer, so the image was built from an absent page. The 15 seeds that the model test then ran by default
passed; a longer run failed within 20 seeds. My first fix covered only a base at LSN 0, and the model
test then found the same error with a page cached as absent below the import LSN. Such a layer now
takes its base at the first requested LSN.
