# A client refuses a leased LSN after a recovery of the metadata

Found by the cluster simulator, in one of 100,000 seeds of unreleased work after 0.2.0.

## How it showed

`metadata recover` lowered the retention LSN to that of the backup, and a lease on an LSN that had expired before was granted. A client with the earlier
route refused reads of it with `lsn too old`.

## Cause

Both clients took the retention LSN for monotonic. They refused locally, so nothing made them fetch a route.

## Fix

A client fetches the route before it refuses a new read. In C++, concurrent reads share the request and wait at most 2 s.
Leaving the decision to the shard was rejected: an expired LSN's shard may be retired, and the read would then wait until its deadline.

## Cost

Such a refusal takes a round trip. If no seed answers, the client still refuses by its cached route.

## Test

`ClientTest.ReadsSucceedOnceARecoveryHasLoweredTheRetentionLsn` and `tests/clients/test_altered_frames.py`.
