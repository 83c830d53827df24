# A superseded leader refused valid appends with a final error

Found by the cluster simulator (seed 66083 of 0.2.0). An independent test of the clients, by a model, read the cause from
its trace. Fixed.

## How it showed

After partitions and a crash, valid appends failed with `invalid WAL: WAL is not contiguous`, which ends a writer. It was not
reproduced on real processes.

## Cause

A leader that is cut off does not know of its successor. It took an `OpenWriter`, which could not commit, but gave its tail the
writer epoch that the successor had issued to the real writer. It then validated that writer's appends against its own outdated
tail. Success needs a majority; a refusal needed nothing. `kFenced` after a second uncommitted writer, `kConflict`, and the
refusals of imports had the same mistake.

## Fix

Before any refusal of an append that is not transient, the leader waits for the commit of its last entry and confirms its
leadership, as a refused map change already did. If it cannot, the answer is `kUnavailable` or `kNotLeader`, and the client
retries. Writer epochs that include the leader's epoch would have prevented only the collision, not the wrong `kFenced`.

## Tests

`LogProgressTest.SupersededLeaderGivesNoFinalRefusal` scripts the schedule, since any change of timing changes a seed's trace.

## Cost

A refused append takes one more round trip to a follower.
