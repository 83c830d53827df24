# After a rollback of its disk, a worker accepted an outdated copy of the store

**Found by** an independent test of [the workers' markers](bug-nodes-on-two-copies-of-the-store.md), by a model.

**Symptom.** A log server restarted with an old `store-marker` file. In a later outage of etcd, it accepted a copy that lacked its archive objects.

**Cause.** The worker continued its series from the file's sequence. The later markers from before the rollback stayed in the store and in each copy, and passed every check.

**Fix.** Before its first advance, a restarted worker lists its series, and continues after the last marker. That costs one listing for each start.

**Test.** `src/metadata/worker_marker_test.cc`. The original test on a cluster also passed without the fix in some runs.
