# A scrub left damage in the cached files of shards that had moved away

## How it showed

With the paced prefetch of [new-replicas.md](../new-replicas.md), seed 12 of the corruption test had a new finding in its second
scrub. No page was wrong.

## Cause

A scrub visits the files of the worker's shards. The damaged barrier file was none of those. It was found by an ordinary read,
just before a merge of shards finished; a merge loads both parents on the left parent's worker.

My first guess was an open descriptor that hid a replaced file. Closing it before the scrub changed nothing in that seed.

## Fix

A complete scrub of all databases deletes the cached files that it has not verified and that nothing refers to. They cannot be
verified without a manifest. The cost is that a shard which returns after such a pass finds no copy. I did not run the fix on the
trace of seed 12.

## Tests

`CacheScrubTest.DeletesCachedFileOfShardThatHasLeft`.

## The open descriptor

The first guess was the cause of a later failure of the same test. A cached file had been removed, and scrubs read it through its open descriptor
until the limit of open files closed that. A scrub now reopens each cached file, at the cost of one `open`.
The test is `RepairTest.ScrubFindsRemovedCachedFileThatIsStillOpen`.
