# The Python client kept reading from a replaced server

Found by an independent test of the clients, by a model. Fixed.

## How it showed

A shard server was cut off from the other nodes but not from the client, and the controller moved the shard. Every read of
the client then ended with `TIMEOUT`, for as long as the partition lasted.

## Cause

The route was refreshed only before a retry, or if another replica had answered. A read that has waited for its LSN is not
retried, and a shard has one replica by default.

## Fix

Before it raises that error, the client refreshes the route for up to 0.2 s, which keeps the call within 5 s, and repeats the
read if the servers have changed. If that time or the call's deadline is too short, the next read refreshes first. Retrying
every `TIMEOUT` would have made a read beyond the end of the log take 30 s.

## Tests

`test_python_read_leaves_replaced_server_that_it_can_reach` in `tests/clients/test_client_contracts.py`.

## Cost

One route request to each seed for a read that times out. The first read after such a failover still takes 4.5 s.
