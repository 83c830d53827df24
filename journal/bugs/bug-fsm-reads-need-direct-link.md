# One broken link between two shard servers stops FSM reads and retention

Found by an independent test of the core, by a model.

## How it showed

Packets between two shard servers are dropped. Clients, the controller, the log servers and a third shard server reach both. Reads of an FSM page with a heap page on
the other server fail with `cannot resolve key`, and the database's retention LSN stops, for as long as the fault lasts. All servers are up, and no shard moves.

## Cause, before the fix

`apply_updates` in `src/shard/fsm_replay.cc` asks the heap pages' shard directly, and the preparation of retention needs the same replay. The
[relay through a log server](bug-sealed-shard-needs-successors.md) carries only `GetFailuresRequest`. A ping reports unreachable log servers, but not unreachable
shard servers.

## Fix

A worker's replicas call through `PeerEndpoint`. If a channel to another shard server is used and then silent for 250 ms, it probes the direct path and one log worker
after another. If a relayed probe is answered, and the direct one is not within 200 ms more, its channel to that peer becomes a `RelayChannel`, until a direct probe
succeeds. Probes have 16 KiB each way, so that a link that loses only large packets does not count as repaired.

This covers FSM reads, the control page, the audit, quarantine messages, hot keys, flush requests and repairs, and replaces the relay of `GetFailuresRequest`.
Copies of cached layers stay direct: they are large, and the object store has the same bytes.

A relay has its own connection, because a timeout can close a shared one, and with it the log's streams. Migrating one of the two shards was the other option. It needs
a controller and a third server.

## Cost

The first request over a broken link waits about 0.7 s. A dead peer that is still being called costs each worker up to four connections to log servers a second.
Message type 336 has another encoding, and 337 is new; both are between nodes.

## Test

`tests/faults/test_fsm_read_on_broken_link.py`
