# All nodes of release 0.1.0 once accepted a foreign etcd

Found by [a test that failed once](../flaky-etcd-tests.md).

## How it showed

In 1 of 51 runs no node stopped after etcd was replaced by another cluster's. The state of that run was not kept.

## Cause

Inferred: the controller renewed its term by revision, which two clusters that start alike can share.

## Fix

Since 505ccf0 the renewal compares the term's value, with its random ID, and every transaction of a worker compares the
cluster's UUID. I found no other write of the term. The test with real processes passed 47 of 48 runs. The other
failed after 98 s, and I did not keep its output. That duration fits the 90 s of its final recovery, not the 60 s for
which it waits for the nodes to stop; see [the probable cause](bug-recovery-into-wrong-etcd-stops-cluster.md). That alone would not exclude a rate of 1 in 51; the directed test
does.

## Tests

`EtcdRollbackTest.ControllerDoesNotRenewItsTermInAnotherHistoryOfTheSameRevision`.

## Cost

None.
