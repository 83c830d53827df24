# A planned stop promoted a secondary that had replayed nothing

Found by [an independent test of rolling restarts](../rolling-restarts.md#independent-test), by a model. Fixed.

## How it showed

In the simulator, a secondary restarted while its primary's flush was held, and the primary was stopped 0.5 s later. With limited links, the next read took 15 s.

## Cause

A new secondary with a long tail waits 10 s for its primary's flush. The controller delays a promotion for only 6 s, because the
stopping server may already have spent 18 of its 25 s on flushes. A server whose shards have secondaries used none of those 18 s.

## Fix

During its flushes, a stopping server waits until each of its open primaries with secondaries has one that has caught up. It gives up
on a shard whose secondaries send no status for 5 s, and on all after 15 s. The controller's 6 s follow. So a secondary
has 10 s for the flush, and then about 11 s for its replay. In the test, the stop takes 14.7 s, and the new primary has caught up.

The controller cannot wait longer itself, because it does not know when the server got its signal.

## Tests and cost

`RestartTest.StopOfPrimaryOutlastsWaitOfSecondaryForSlowFlush` and `WaitOfStoppingPrimaryForSecondaryIsBounded`. It has not run under the main job.
SIGTERM takes up to 15 s more if a secondary cannot catch up, and 5 s more if one is down and is not replaced. The server serves meanwhile.
Reads still wait for a replay after two crashes, or if the flush and the replay both outlast these limits.
