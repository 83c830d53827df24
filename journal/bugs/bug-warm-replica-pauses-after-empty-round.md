# A warm replica ignored its primary's hot pages for a second

**Found by** `FailoverTest.WarmReplicaHasHotPagesOfPausedPrimary`, which failed after unrelated commits.

**Symptom.** In about 4% of the simulator's random sequences, a failover to a warm replica missed 40 to 104 hot pages in the cache instead of 0 to 7.
62ca242 had raised the test's limit from 10 to 25, with the explanation that other reads also cause misses. That guess was wrong.

**Cause.** A warm replica asks its primary for the keys of recent reads every 50 ms. One round without a read made it pause for 1 s, as for an idle shard.
A shard with 50 reads/s has such a round by chance every few seconds.

**Fix.** The pause is a quarter of the time without reads, from 50 ms to 1 s. Of 200 random sequences, all then have 0 misses; before, 6 of 30 had some.
The limit is 10 again.

**Test.** `FailoverTest.WarmReplicaFollowsReadsAfterShortIdlePeriod`: 207 misses without the fix.

**Cost.** About 15 more small requests each time a shard with a warm replica becomes idle.
