# Retention was slow for a minute after write errors of the cache disk

## How it showed

In seeds 10,463, 12,386 and 14,533 of the storage model test, retention was not prepared 20 s after the faults.

## Cause

Each failed write took a quarter of the cache for a minute. After a burst it could not hold one fetch, so each block was fetched
again.

## Fix

The capacity grows by one scan fetch each second. Doubling it would fill a full disk again within seconds, and fail flushes. A
seed proves nothing once its trace has changed. So I added the fix to the code of 0.2.0 behind a switch, and turned it on only
after the faults. The seeds then need 2, 5 and 2 s. On a disk that is really full, writes fail somewhat more often.

## Tests

`DiskCacheGrowsSoonAfterWriteErrors`. `SeedsThatOnceFailedMatchModel` keeps the seeds.
