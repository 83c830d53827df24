# A primary that could not reach the log's leader did not slow the writer

Found by a comparison of the documented limits with the promises, by a model. Fixed.

## How it showed

In the simulator, a shard server with a slow disk was cut off from the leader, and took its stream from a follower. The writer kept its full rate,
and reads at acknowledged LSNs timed out.

## Cause

Progress reports went only to the leader.

## Fix

While the leader is unreachable, the source of the stream forwards them (`RelayedProgress`). Carrying them in replication replies would need no
new message, but a stopped writer causes no replies, and the reports that release it would not arrive.

## Cost

A new message type between nodes, and one more hop for such reports.

## Tests

`BackpressureTest.ShardCutOffFromLeaderSlowsWriterThroughFollower`.
