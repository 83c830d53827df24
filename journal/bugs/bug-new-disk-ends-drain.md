# A new disk after `node mark-lost` ended a drain

A lead of [an independent test of the core](../independent-test-of-core-3.md), by a model. Fixed for a server that still has replicas.

## How it showed

In the simulator, one of three log servers was draining. It was stopped, marked as lost, and started with an empty disk. It was then no longer draining.

## Cause

A removed server is stored as lost and draining. A new disk under a removed name starts a new server, so the controller cleared both flags.

## Fix

`node remove` requires a server without replicas. So one that has replicas was not removed, and keeps its drain.

A lost, draining server without replicas still counts as removed, and `node list` omits it. So does any lost, draining server that returns with a new disk during
`metadata recover`. Run `node drain` again in these cases. To distinguish them, the server's record would need another flag.

## Tests and cost

`FailoverTest.DrainContinuesAfterReplacementOfLostDisk`. `ReplicaChangeTest.ServerWithoutReplicasKeepsDrainingAfterReplacementOfLostDisk` is expected to fail. No cost.
