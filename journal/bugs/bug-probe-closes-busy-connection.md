# A probe behind a large append closed the connection

Suspected by an independent test of the clients, and then reproduced, both by models. Fixed.

## How it showed

`wal follow` sent a record of 12 MiB more than once over a link of 16 Mbit/s.

## Cause

The follower's announcement waits behind the append on their shared connection, so the client probes the server. The probe waits
there too. After 2 s without a received byte, its expiry closed the connection as silent, and the append started again.

## Fix

An expired call leaves a connection open while the kernel has at least 4 KiB to send, segments in flight, and a recent acknowledgement.
So does the next expiry, which could otherwise fall between the last byte and the first reply.
A paused server closes its window, and a partition sends no acknowledgement, so both are detected as before. A connection of its
own for each writer would also do, but multiplies the connections of a client with many databases.

## Tests and cost

`test_probe_behind_a_large_append_keeps_the_connection` in `tests/clients/test_slow_links.py`. A backlog inside a TCP proxy is not visible to this check.
