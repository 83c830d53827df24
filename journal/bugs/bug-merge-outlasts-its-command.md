# A merge on a saturated server outlasted its command

**Found by** an independent test under load, by a model: a merge without faults had not returned after 100 s.

**Reproduction.** Two shards with 200 MiB of pages and 15 MB/s of log, on workers of 128 MiB and three cores. The build took 35 to 55 s. The merged shard then
replayed 4 to 6 MB/s while the log grew by 6 to 9 MB/s, so its lag only rose. Whether the first run had the same cause is unknown.

**Cause.** The merged shard shares a worker with its left parent, and does not slow the writer. The controller waited 10 minutes for it, and repeated that
three times. By that code, retention was held back for 30 minutes, and `shard merge` reached its own limit of 30 minutes before the abort.

**Fix.** The first timeout aborts the merge, as it does a migration, and the command reports that the replica has not caught up.
Slowing the writer was rejected: a merge is optional, and its result would overload that worker. An abort as soon as the lag rises would also end merges
during a short burst or fault.

**Test.** `MergeTest.MergedShardThatDoesNotCatchUpIsAbortedAfterOneTimeout`, in simulated time.

**Cost.** A merge whose catch-up needs 10 to 30 minutes is now aborted. Repeat it under less load.
