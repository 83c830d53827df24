# FSM reads waited for an unreachable shard that they did not need

The documents listed it as a limit, and a model reproduced it in the simulator.

## Cause

A database has 64 permits for FSM reads on a worker. Reads that needed an unreachable shard held them until their deadlines.

## Fix

While a primary of the database is unreachable, reads go on without a permit, as they already did in an outage of the object store: 128 on a worker,
of which new ones displace stalled ones. A timeout on the permit would also have lifted the limit in an overload, for which it exists. So a shard that
is reachable but slow still delays them.

## Test

`FsmPermitTest.UnreachableShardDelaysNoFsmReadOfOtherShards`.
`LaggingFsmPermitTest` cuts a shard off from the log instead. It passes with 8 waiting reads, and expects the failure with 80.
