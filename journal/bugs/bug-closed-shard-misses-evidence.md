# A reopened shard answered before it had ingested new evidence

Suspected from the code in an independent test, by a model.

## How it showed

A shard closes while idle, and a short tail with evidence against a page does not open it. The next read at an old LSN needs no replay, and got the failed
version. Only the simulator showed it, with a delay of 500 ms towards the log. With 100 ms, and in two attempts on real processes, the tail arrived first.

## Fix

A reopened replica skipped the wait for the committed log, so that it could serve in an outage of the log. It now waits, but gives up once as many
subscriptions have failed as the log has replicas, or after 1 s without a stream. No replica has failed a page by that tail, so it then answers as an open one
without its log would. The unconditional wait of a restarted server would have ended those reads.

## Test and cost

`AuditFindingTest.ClosedShardIngestsItsTailBeforeAReadUnlessTheLogIsSilent`. The first page read of a closed shard takes a round trip and the replay
of its tail longer, or 1 s if the log is silent.
