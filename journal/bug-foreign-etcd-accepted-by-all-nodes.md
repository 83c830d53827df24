# All nodes of release 0.1.0 once accepted a foreign etcd

Found by [a test that failed once](flaky-etcd-tests.md).

## How it showed

In 1 of 51 runs no node stopped after etcd was replaced by another cluster's. The state of that run was not kept.

## Cause

Inferred: the controller renewed its term by revision, which two clusters that start alike can share.

## Fix

Since 505ccf0 the renewal compares the term's value, with its random ID, and every transaction of a worker compares the
cluster's UUID. I found no other write of the term. R44RUNS That alone would not exclude a rate of 1 in 51; the directed test
does.

## Tests

`EtcdRollbackTest.ControllerDoesNotRenewItsTermInAnotherHistoryOfTheSameRevision`.

## Cost

None.
