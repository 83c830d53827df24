# FSM reads waited for an unreachable shard that they did not need

The documents listed it as a limit, and a model reproduced it in the simulator.

## Cause

A database has 64 permits for FSM reads on a worker. Reads that needed an unreachable shard held them until their deadlines.

## Fix

While a primary of the database is unreachable, reads go on without a permit, as they already did in an outage of the object store: 128 on a worker,
of which new ones displace stalled ones. A timeout on the permit would also have lifted the limit in an overload, for which it exists. So a shard that
was reachable but slow still delayed them.

Reads now also go on in that way while 3/4 of the permits have been held for 1 s. That excludes a read whose first key a stalled holder is reading at the same or an earlier LSN,
since it would stall too. Without that exception, each of thousands of blocked reads of one leaf would send a nested request, which `SlowShardTest.BlockedFsmReadsAreLimitedAndDelayNoOtherRead` forbids.

Permits for each heap shard were rejected: a leaf spans several stripes, and only its chain tells which of them a read needs.

## Cost

Other FSM reads still wait during the first second of a stall. An overload in which most FSM requests take over 1 s has up to 128 more of them on a worker.

## Test

`FsmPermitTest.UnreachableShardDelaysNoFsmReadOfOtherShards`.
`LaggingFsmPermitTest` cuts a shard off from the log instead. With 80 waiting reads, it had expected the failure.
