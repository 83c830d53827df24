# Each rejoin postponed the rejoins of all shards of its database

Fixed. A regression of [the fix of an abort loop](bug-two-seeds-recover-slowly.md), reproduced on real processes by [an independent test of the fixes](../independent-tests-of-fixes.md), by a model.

**Symptom.** After a load, 8 shards had 24 partitions. The pauses between their 16 rejoins grew from 3 to 7 s, and all took 57 s, against 17 s before that fix.

**Cause.** During any merge, `PartitionPolicy` postponed every shard of the database by an eighth of the time for which it had been cold. That time includes the earlier pauses, so they grew geometrically.

**Fix.** Only the shard that has the merge's left partition is postponed. The 16 rejoins took 21 s.

**Test.** `PartitionTest.RejoinDoesNotPostponeThatOfAnotherShard`. Its first version passed without the fix, probably because a simulated rejoin ends between two rounds of the policy. It now holds the first rejoin for 2 s.
