# Unresponsive sources stalled the healthy databases of a `follower`

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

With 64 paused sources on 32 CPUs, a synchronous commit of 10 MB on a healthy source took 10 to 33 s instead of 0.2 s.

## Cause

Each attempt to connect blocked a thread of the process's pool, which also parses every backlog. So did the wait for the rest
of a large record.

## Fix

An attempt to connect has its own thread, and all waiting for input is on the database's event loop. A larger pool would only
move the limit.

## Tests

`tests/oracle/test_follower_faults.py`: `test_unresponsive_sources_do_not_stall_a_healthy_database`. Its attempts have no
timeout, so it needs no measurement of time.

## Cost

One more thread for each database that is connecting.
