# C++ clients missed failovers, or could not connect, at long round trips

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it showed

At a round trip of 0.6 s, `wal follow` appended nothing after its leader was killed. At 0.8 s, `database list` failed with
`no reply to a probe`.

## Cause

A route request had a fixed 500 ms. A probe has 2 s, which included the round trips of TLS and the token. Each expiry closed
the connection as silent, since no frame had arrived, so the next attempt started from nothing.

## Fix

A connection is silent only if no byte has arrived, which the kernel knows (`TCP_INFO`). After a slow failure of a route
request, the client measures the round trip to that seed on a separate connection, and adds twice that to the timeout.

Doubling the timeouts after each expiry is simpler, but cannot tell a distant seed from a paused one, and would delay every
failover from a paused controller. Round trips above 2 s remain unsupported.

## Tests

`test_cpp_client_connects_over_long_round_trip` and `test_cpp_writer_finds_new_leader_over_long_round_trip` in
`tests/clients/test_slow_links.py`.

## Cost

One more connection from each client to a silent seed, while it needs a route.

## Second attempt

An independent test, by a model, gave its proxy the round trip of TCP's handshake too. The first byte then takes two round trips, so from 1 s on
the probe's expiry again closed each new connection. Until its first frame, a client's established connection may now be silent for 5 s. One that
waits for its SYN-ACK is closed as before, because the kernel's backoff would delay the recovery from a partition. The test is
`test_cpp_client_connects_although_its_first_byte_takes_two_round_trips`. A link with such a delay and no proxy was not tried.
