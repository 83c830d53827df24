# One account for a shard worker's memory

## Problem

The page cache, the write buffer, replies and gathered chains each had a fixed part of a worker's memory.

- The write buffer could exceed its part by only a quarter. With 30 MiB and 70 MB/s that is 100 ms, less than one flush. So the pressure went from 0 to 1 before anything was freed, the primary left its stream, and reads waited for its catch-up.
  Secondaries left theirs at the first byte of excess.
- A worker with few writes left 5/16 of its memory unused.
- Scans were limited for each connection, and cancelled if all together had too much. Histories had a separate limit by count. Neither was fair between databases.

## Design

The in-memory layers, the chains and the replies are charged to one `MemoryAccount`, and the page cache reserves the rest (`storage/cache/cache_sizer`).

| Before | Now |
|---|---|
| Page cache 7.25 sixteenths | Up to 12.25, and at least an eighth of that |
| The writer stops at 1.25 times the write buffer; secondaries pause at 1 | At 2, and 1.5 |
| The limits of these four add up to 19.5 sixteenths of a worker with 192 MiB | The account has 12.25, and is exceeded only once the cache is at its minimum |
| `ReplyLimiter`, `ListingLimiter`, the cancellation of scans, `max_running_read_count` | `ReadAdmission`, with one limit. Reads wait, and a database takes four times what it leaves free |

Nothing waits in the account itself. A read that waited there for a flush would wait for the disk, and through an outage. Each user therefore keeps a limit on its share, and only the cache yields.
The cache evicts at the next `trim_caches`, not within the reservation, because readers hold pointers to its entries while they charge their blocks.

## Counts

The runs of [the disk's overload](storage-overload.md), before its other changes, and with the verifier's samples. Cells are the MB of log that were routed for catch-ups.

| Disks, MB/s; offered log | Before | The wider range of pressure alone | With the account and the device's scheduler |
|---|---|---|---|
| 300; 8 | 28 | 17 | 6 |
| 60; 8 | 74 | 47 | 11 |
| 30; 16 | 85 | 33 | 5 |
| 30; 16, no warm replicas | 41 | 25 | 6 |

The gain in cache hits was not measured.

## Not done

The index cache, the FSM outlines, merges, fetches, the spool and the limits of a log worker are outside the account. The process's resident memory is still watched separately.
Reads still pass the `ReadScheduler`, the `FsmReadLimiter`, the `ReadCanceller` and the `MissQueue`. The second and third let new reads displace those that an outage has stalled, which a queue by bytes cannot do.
