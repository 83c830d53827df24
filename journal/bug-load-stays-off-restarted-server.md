# Load does not return to a restarted server

Found by the [independent promise check](promise-check.md) on VMs, by a model. Open; no fix was attempted.

## How it shows

After three faults, three servers sent 150 to 180 MB/s, the limit of their links, and the returned ones below 20. Reads were refused for tens of seconds.
In the simulator, three links carry 120% of the reads. From 30 to 40 s after one server has returned, 3,677 of 5,000 reads fail.

## Cause

The controller's measure of load omits the link, so no worker reaches the load of 0.8 at which it gives up a shard. A rebalancing needs a difference of
four shards, and moves none with a load above 0.02.

## Options

Report refused reads or the time in send queues with each ping, and count that as load. Or let a rebalancing even out loads as well as counts; that would also
undo an operator's migrations. Either way the new replica's layers compete for the full link.

## Tests

`ReadCapacityTest.LoadReturnsToRestartedServerWhenOtherLinksAreFull` expects the failure.
