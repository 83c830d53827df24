# Load did not return to a restarted server

Found by the [independent promise check](../promise-check.md) on VMs, by a model. Fixed; the fix has run only in the simulator.

## How it showed

After three faults, three servers sent 150 to 180 MB/s, the limit of their links, and the returned ones below 20. Reads were refused for tens of seconds.
In the simulator, three links carry 120% of the reads. From 30 to 40 s after one server had returned, 3,677 of 5,000 reads failed.

## Cause

The controller's measure of load omits the link, so no worker reaches the load of 0.8 at which it gives up a shard. A rebalancing needed a difference of
four shards, and moved none with a load above 0.02.

## Fix

`DisplacedShards` records the primaries of a server that fails or drains. The rebalancing after its return migrates those with reads back, the busiest first, while that
evens out the loads of the two servers. Each record causes at most one move, so nothing oscillates, and `shard migrate` erases the shard's record.

| Rejected option | Why |
|---|---|
| Count refused reads or the time in send queues as load | It changes the ping, and a slow client also fills a send queue |
| Even out all loads in each rebalancing | It would undo an operator's migrations |
| Keep the records in etcd | It changes a format |

## Cost and limits

Up to 64 more migrations for each return, whose layers compete for the full link. Reads can still fail for the 2 minutes of `--rebalance-delay`.
A controller that takes over after the failover has no records, and the children of a split have none.

## Tests

`ReadCapacityTest.LoadReturnsToRestartedServerWhenOtherLinksAreFull`, and the tests of returns in `rebalancer_test.cc`.
`RestartedServerRelievesFullLinksBeforeTheRebalanceDelay` is the expected failure for the default delay.

## Later

[The reconciler](../reconciler.md) replaced `DisplacedShards` with a field of the shard's record, which survives takeovers and splits. `tests/faults/test_return_after_takeover.py` passes.
