# Removed log servers delayed the relay around a broken link

Suspected by an independent review of [the relay](bug-fsm-reads-need-direct-link.md), by a model, and reproduced in the simulator.

## How it showed

A log has moved to three new servers, and the hosts of the former ones are silent. After a link between two shard servers breaks, each former server can
delay the relay by 1.25 s.

## Cause

`PeerEndpoint` tried all log workers that any route had ever named, in the order of their addresses, and continued that cycle at the next fault.

## Fix

It tries them in the order of their last appearance in a route, newest first, and starts again once the direct link has answered. A removal changes the routes
of the server's logs, so current members precede it. Removing the addresses would need a copy of each database's members.

## Test and cost

`PeerEndpointTest.FormerLogServersDoNotDelayARelay`. Removed servers are still tried if the current ones have failed since the last direct answer.

The symptom is only a delay of 1.25 s for each removed server, so a test of it would need the simulator's clock.

## Later

With [read leases](../read-leases.md), no read of a heap or index page uses a relay. FSM reads still do.

## Second fix

The endpoint now counts, for each log worker, the logs of this server's databases that it is a member of, and forgets it at zero. That takes about 50 bytes for each database.
The test now also lets the current servers fail once. A database that leaves by a controller's inventory keeps its members until the worker restarts.
