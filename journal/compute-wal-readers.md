# Readers of older WAL share a cache

**Problem.** A compute kept one response of the log. Three sessions that each read their own 4 MiB of `pg_wal` evicted it in turn, and moved over 4,000 MiB: each miss was a binary search and a fetch of 1 MiB, for one page. Lagging logical slots take that path.

| Option | Result |
|---|---|
| A cursor for each open file | PostgreSQL opens each segment anew, so each would start with a search. Not built |
| **The last 32 MiB of responses, by LSN** | A reader continues from the response that ends at its LSN. Three interleaved readers of 2 MiB need at most 15 responses for their 768 pages (`tests/compute/test_wal_readers.py`) |

The three sessions now move 20 MiB for their 12 MiB, in 0.14 s instead of 10 s. A stream of `wal serve` has one position, and still keeps one response.

**Left: a replica's replay.** Recovery reads `pg_wal` with one request for each page. A prototype that served complete segments through the kernel's cache cut a replica's start from 5.9 and 5.4 s to 3.8 and 3.0 s.
It is not merged, because the compute bounds the LSN of a truncation by the pages that recovery has read, and does not see a read that the kernel answers.
