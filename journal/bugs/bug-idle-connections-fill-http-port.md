# Idle connections filled the HTTP port

Found in a review of the documented limits, by a model.

## How it showed

256 connections that send nothing need no token. For 10 s every further connection got 503, so health checks, metrics and the admin API failed.

## Cause

At the limit, the server refused the new connection, whatever the others were doing.

## Fix

A new connection replaces one that waits for its peer: the oldest transfer of the address with the most connections. A connection whose request
is being handled is never closed, so 503 remains for 256 of those. A shorter timeout would only shorten the outage. A fixed limit for each address would
refuse the clients behind one proxy, and would not help against two addresses.

## Tests

`tests/admin/test_idle_connections.py`. `test_idle_connections_are_limited_and_time_out` expected the 503, and now expects the oldest connection to be closed.

## Cost

With more than 256 connections, a slow client can be closed without a response before its 10 s end. A peer that opens 256 connections within
another client's handshake, from the same address, still displaces that client.

## Open

`test_stalled_connections_do_not_displace_their_own_address` reproduces that displacement, and is expected to fail. No fix has been attempted: until a request is complete, connections from one
address differ only in their age and their bytes, which the peer chooses.
