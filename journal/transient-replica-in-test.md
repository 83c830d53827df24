# A test took a migration's second replica for a warm replica

## Problem

In one run of `make test`, two cases of `tests/faults/test_lost_layer_with_warm_replica.py` found one replica where they had just
seen two. The test kills both shard servers, restarts them, reads until the route has two replicas, sleeps for 3 s, and counts again.

## Cause

If a shard's only server is suspected while its log has had 4 MB/s in the last sample of 1 s, the controller migrates the shard
at once. The route then has two replicas until the target is ready. The test appends 16 MB just before the kill, so on a fast machine
the log still counts as busy. If the other server registers first, the migration satisfies the test's wait. The test then stops reading,
so no warm replica is ever requested, and the migration ends during the sleep. The system behaves as documented.

| Attempt, with the programs of release 0.2.1 | Failures | Time until two replicas |
|---|---|---|
| Unchanged, 8 cases at once on 4 cores | 0 of 16 | 4.2 to 4.9 s |
| The other server starts first | 0 of 6 | 4.2 to 4.6 s |
| Also, the chunks are generated first and appended in 1.5 s | 6 of 9 | 0.1 to 0.3 s in the failures, 4.3 s otherwise |

My first guess was that load causes the failure. It hides it: the Python generator then stays below 4 MB/s.

## Fix

The test keeps reading until every count for 5 s has been the expected one. That exceeds the 4.5 s after which the reads have caused a
warm replica. The former test compared two counts 3 s apart, so the new one is stricter, and its checks of the error and of the time are unchanged.

A model that had not written the change reviewed it: the faults, the cases and the final assertion are the same, and only the precondition is stricter.
