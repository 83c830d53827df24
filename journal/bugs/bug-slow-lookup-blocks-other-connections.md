# The slow name lookups of a dead server blocked all other new connections

Found by an independent test of the core, by a model. Fixed.

## How it showed

The nodes advertised host names. A log's leader was killed, and queries for its name got no response, while all other names resolved at once.
The next append failed after 30 s, beside two healthy replicas. With a dead shard server, the controller did not reach a healthy one after its restart.
With `NXDOMAIN` for the dead name, the append took 0.2 s.

## Cause

RPC connections used Boost.Asio's `async_resolve`, which has one thread and one queue for each event loop. Each attempt to reach the dead server
queued a lookup of 10 s, which ran even after its connection was closed, so the queue only grew. The destructor of the loop also joined that thread.
HTTP had [a similar bug](bug-dns-timeout-blocks-etcd.md).

## Fix

`resolve_host` runs lookups in a thread pool of the process, with at most one for each name. Neither a loop's destructor nor the exit waits for one.
A job of the I/O pool would have delayed both, and dead names could have taken the threads of the disks.

## Tests and cost

`test_blocked_lookup_delays_neither_other_names_nor_the_exit` in `tests/faults/test_connection_faults.py`. Each name whose lookup is in progress takes a thread, up to 512.
When a name resolves again, its connections still wait for the one lookup that has already started.
