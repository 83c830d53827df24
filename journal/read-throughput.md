# Reads per server core

## Problem

The goals are 1.5 times Valkey for cached reads, 60,000 reads/s from the device at a p99 of 1 ms, and
scans of 1 GB/s. No benchmark measured any of them on a cluster, so `bench/reads` came first.

Every run here had 4 reserved vCPUs of a 32-vCPU AMD EPYC VM whose other CPUs were compiling and
testing, at a load average of 60 or more. They share the last-level cache and the disk: fio gave 67,000
IOPS where the idle VM gives 117,000 to 138,000. Repeated runs differ by up to a factor of two, so
profile shares and counts per page say more than rates. All are in plaintext.

## Roofline

| Path | Cost of one page | Limit for one core |
|---|---|---|
| Cached | A bare server that sends random pages of 1 GB in batches | 278,000 to 346,000/s |
| Device | fio, under the load above: 8.9 us of CPU for a direct read, 5.7 us in batches of 8; plus the send | About 100,000/s, at one device read a page |
| Scan | The send, and three passes of CRC or LZ4 over the page | About 1.2 GB/s, estimated |

## Cached reads

Commit 9180add gave 160,000 to 175,000/s, which was 1.13 times Valkey and 6 times PostgreSQL. I had
expected coroutine frames and the copy into the reply to dominate; `memmove` was 2% of the profile.
The loop was waiting for memory: 22% in the lookup (bucket, node, reference count and CRC field, each a
dependent miss) and 23% in CRCs, mostly the first pass over a page.

Queued reads now prefetch one of those accesses at each of three distances. That took the lookup from
20% of the profile to about 4%. Prefetching the whole next page as well only moved time from the CRC to
the prefetch instructions. A loop over random pages of 1 GB, four runs, in ns a page:

| Variant | Time |
|---|---|
| CRC alone | 1,172 to 1,610 |
| Prefetch the next page, then the CRC | 936 to 1,548 |
| Copy, then the CRC of the copy | 1,164 to 1,732 |
| Prefetch 1 KB of the next page before each 1 KB of the CRC (kept) | 622 to 813 |

Four cluster runs with different prefetch variants gave 132,000 to 239,000/s, with more spread within
a variant than between them. The final code gave 1.22 and 1.03 times Valkey in two runs at load averages
of 120 to 160, against 1.13 before. In the second, the lookup and its prefetches were 8% of the profile,
but CRCs were still 28%. **No gain on the cluster is proven.** Not tried: sending the page without its
copy into the reply, and deriving the frame's CRC from the page's.

## Cold reads

1 GiB, 128 MiB of memory, direct I/O, 32 MiB of log with Zipf 1, 16 or 32 reads in flight:

| Step | Reads/s | Device reads a page | Device bytes a page |
|---|---|---|---|
| Uncompressed layers | 23,500 to 28,500 | 1.30 | 14,100 |
| Compressed layers | 33,800 to 34,800 | 1.25 | 11,000 |
| The four changes below | 41,300 to 50,600 | 1.00 | 9,000 |

They were measured only together. The count of device reads is due to the first alone.

1. **Blocks of deltas are cached,** in the page cache's own queues. One serves dozens of pages, so under
   uniform reads they displace pages, and under skewed reads they do not.
2. **`IORING_SETUP_COOP_TASKRUN`.** Each completion had interrupted the loop: 10% of the profile, and
   now absent from its top entries.
3. **Submissions of 16 instead of 4,** and `read` instead of `readv`.
4. **A 12-way search of index blocks** with prefetches. `find_entry` fell from 5.0% to 3.7%, but the
   prefetches cost 2.5%, so this one has no proven gain.

**One device read a page is not a steady state.** With uniform writes of 15 MB/s, commit 9180add went
from 2.1 to 7.3 device reads a page within 20 s, because every layer has deltas of nearly every page.
With Zipf 1 at 10 MB/s, the present code went from 1.15 to 2.4, once the deltas outgrew the cache.
Keeping one read a page needs a new image of each page for every cache-full of deltas, which is a write
amplification of at least the ratio of data to cache, here over 20. A leveled top tier would bound it at
two or three reads. I did not build that.

## Scans

A scan read 1.6 blocks for each page, one at a time. A request now first reads each layer's adjacent
blocks in one extent: 0.23 device reads a page, 6,400 instead of 13,500 bytes, and 38,600 instead of
29,300 pages/s on one worker. The rest of the profile is flat, with LZ4 first at 9%: each page still
takes the whole single-key path and enters the page cache. One worker does not reach 1 GB/s, so the
benchmark scans with several.
