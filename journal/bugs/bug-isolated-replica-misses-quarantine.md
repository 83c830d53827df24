# A replica that is cut off serves a page that another has failed

Found by a model, while it fixed [the sealed shard's delay](bug-quarantine-delivery-delay.md), and by an independent test of the core, by a
model. Fixed for a secondary that its primary reaches, and after 1 s for an isolated server or a secondary without its log. Otherwise open.

## How it shows

A shard's server is cut off from all nodes, but not from clients. Its replacement ingests the evidence and quarantines the page. A client with the
old route still gets the failed version from the first server. A secondary that merely lags has the same window for the duration of one message.

## Cause and options

The replica has neither the evidence nor the failure. It serves the bytes that every replica served before the evidence existed.

| Option | Outcome |
|---|---|
| Confirm the commit position or the route for each read | Closes the window |
| A lease from the log or the controller | Limits it to the lease |
| Clients stop after one replica's verification failure | Helps only a client that has asked the other replica first |

The server cannot tell a partition from an outage of the log's majority, etcd and the controllers, in which reads must continue. So the first two
options end the reads of every shard, healthy or not, in such an outage, and the first adds a round trip to every read. At first I therefore built none.

## Fix

No promise covers an outage of all controllers and all three log replicas. A replica now serves a page only if a controller has pinged its worker, or
a log replica has answered it, within the last second; otherwise the read first probes the log replicas. That is less than the 2 s before a cold
failover, but more than the 0.3 s before a warm one.

My first version also refused if those nodes had all been killed, which an existing test of idle shards forbids. Refused connections to all log replicas
therefore count as an answer: dead servers commit no evidence.

## Second fix

A client asks the other replicas after a refusal, so it raced the failure's message to a lagging secondary. A refusal now waits for that
message's reply, for up to 500 ms. A secondary that has been behind its log for 1 s asks its primary before each page read, directly or through
a log server, and refuses without an answer. One whose stream is live asks nobody, so it still serves with one log replica and no primary.
Asking for every read would have put a hot shard's whole load back on its primary, and asking at any lag would stall the reads of a failover.

## What remains

That second, a partition that rejects connections, and a server that is cut off together with one log replica. Requiring a controller or two
log replicas would close the last. But on three machines with all roles, the survivor of two power failures receives exactly what the minority of a
partition does, and its reads must continue.

## Test

`test_deposed_replica_refuses_a_page_that_its_replacement_has_failed` in `tests/faults/test_quarantine_availability.py`. Its case `lag` is expected to fail.
`SecondaryQuarantineTest` shows the second fix, in the simulator only.

## Cost

Page reads fail while all controllers and all replicas of the log are unreachable, and one of the latter is silent.
Without a controller, one read a second of each idle shard waits for a round trip.
A lagging secondary serves no page while its primary is unreachable, until it is promoted. That includes an outage of all three log replicas.

## Later

Fixed by [read leases](../read-leases.md), which replace both fixes above. Every case of the test passes.
