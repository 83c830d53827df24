# A journal dropped an unflushed tail after 10 minutes of an outage

Found by an independent test of these fixes, by a model.

## How it showed

etcd was down for over 10 minutes while appends recycled the journals, and the archive objects of 40 idle databases were missing.
Only 89 of 641 shards had opened by then. The journals dropped the other tails, and their reads failed permanently.

## Cause

The [pin of a tail](bug-archive-is-only-copy-of-tail.md) expired after 10 minutes, on the assumption that only a removed shard stops
reporting. So did a closed shard that waited for a flush permit, and a shard whose server was down.

## Fix

The pin of a shard that is active in the log's map does not expire. A shard that waits for a permit repeats its report, which covers
the sealed ones. A longer duration was rejected, as an outage has no bound.

## Tests

`StreamServerTest.PinExpiresOnlyIfShardIsNotActive`.

## Cost

The leader copies the tail of a shard that is down for as long as that lasts, within the same limits of size as before.
