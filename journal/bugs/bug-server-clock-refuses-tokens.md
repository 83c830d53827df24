# A server whose clock is ahead refuses valid tokens

Found by an independent test of the operator's tools, by a model.

## How it showed

The clock of one log or shard server was ahead by more than the remaining validity of a client's token, and by less than that of the nodes'
tokens. Appends or reads there failed with the final error `unauthenticated`. The server stayed ready, and kept its leaderships and shards.
No data is lost, and correcting the clock ends it.

## Cause

Each server checks the expiry on its own clock, and nothing compares clocks.

## Fix

| Option | Outcome |
|---|---|
| Check the expiry on the controller's time | Rejected: one wrong clock would refuse the tokens, or accept expired ones, on all servers |
| A server far from the median counts as unhealthy | Rejected: it empties servers whose error is harmless, and takes a vote from each log |
| A server that refuses tokens counts as unhealthy | Rejected: any tenant with an expired token could cause that |
| **Nodes use the time of the majority** | Chosen |
| **The client treats the refusal as transient if its own clock disagrees** | Added. By itself it leaves the client with only that leader or primary |

Each controller reads all nodes' clocks once a second. If a majority of the registered nodes agree, it sends their time back, together with the
node's own reading of its boot clock. A late message therefore sets no old time, and a step of the system's time has no effect. An offset to
the system's time would have been wrong from the moment at which an operator corrects the clock.

A node uses that time only while its own is more than 10 s away, also for the certificates of its peers. It has none in its first seconds, or
after 10 minutes without a controller or a majority. The clients' change covers those periods.

## Tests

`tests/faults/test_server_clock.py`. A clock that is behind has no test.

## Cost

Two requests a second from each controller to each node, and two range reads of etcd. If a majority of the nodes share one wrong time, the others
follow it. A client whose own clock is behind retries an expired token until its timeout.
