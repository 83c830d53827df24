# Reading the archive ahead

## Problem

A catch-up reads 512 KiB at a time. From the archive, each step was one ranged GET, and each object added a listing and a read of its index. At 35 ms a request that is about 13 MB/s (calculated),
so a replica behind the journal of a log of 120 MB/s could never catch up. [Rarer flushes](requests-follow-bytes.md) make that state normal for the shards of a very large database, and for slow databases.

## Decision

A read that starts where another has ended, within a second, continues a *scan*. A scan keeps its listing, and requests the following objects whole: up to 16 times the bytes that it has read, 64 MiB and 16 objects.
A worker holds at most 128 MiB of them, less with a small memory budget. A scan that gets none reads ranges as before.

- **A kept listing must not hide an object.** After a revert of the log's disks, an object of the abandoned history is alone until the present history reaches its indexes. So a listing serves only the entries that were archived when it was made.
- **Checks never see a prefetched copy.** Scrubs, read-backs and repairs read the store, and a scan that meets damage starts again without its listing and copies.

| Option | Why not |
|---|---|
| Larger steps for archived entries | One connection has 90 MB/s, and each step is routed at once on the stream loop |
| A new listing for each object | One round trip for 16 MiB, in sequence with its decoding; for a slow log's small objects, that is all of the time |

## Result

In the simulator, 1,024 steps over 64 objects took 23 round trips instead of 1,152 (the second is calculated), with each object fetched once. The rate on real processes was not measured.
