# A restarted leader dropped the tail of a shard that was down

Suspected in an independent test, by a model, and reproduced by another model on real processes.

## How it showed

The only shard server was down, the log's leader restarted, and another database recycled the journals. One bit of the idle database's
archive object flipped, and its reads failed permanently.

## Cause

The [pins of unflushed tails](bug-archive-is-only-copy-of-tail.md) are in the leader's memory. It took the absence of a report to mean
that no shard needed the entries.

## Fix

While an active shard has not reported, the appointed replica keeps the longest tail with which a shard can have closed: the last
32 entries, up to 192 KiB.

| Option | Why not |
|---|---|
| Store the pins in the journal | A new format, and it does nothing for a new leader |
| Read the pointers from etcd before a trim | An outage of etcd would stop the cleaner |
| Keep the whole log until the report | The limit of copies rejects a log with a long flushed part, and its short tail with it |

Followers still keep no tail. If the shard stays down while the journals recycle and the leader's disk is lost too, only the archive has it.

## Tests

`test_restarted_leader_keeps_the_tail_of_a_shard_that_is_down` in `tests/faults/test_unflushed_tails.py`, and
`TailReportTest.LeaderKeepsShortTailUntilEveryShardHasReported`.

## Cost

A new leader can copy up to 192 KiB of each log needlessly until the open shards report, which takes up to a minute.
