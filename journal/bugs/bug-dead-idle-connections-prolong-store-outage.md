# Dead idle connections kept a reachable S3 store unusable for two minutes

Found by an independent test of the core, by a model. Fixed.

## How it showed

After a burst of fetches, the packets of the open connections to S3 were dropped, as after the loss of one S3 host behind a name, or of a NAT's state.
New connections worked at once. Reads of uncached pages failed for 121 s, and `database set-retention` for 70 s, in 2 of 2 runs. With resets instead, the delay was 1 s.

The first attempts dropped only one direction. MinIO then closed its idle connections after about 30 s, which hid most of the delay.

## Cause

`VerifiedConnectionPool` opens a connection only when none of its up to 64 idle ones is left, and each dead one cost a request its timeout of 5 to 20 s.
HTTP sockets had no keepalive, unlike RPC sockets, so only libcurl's maximum idle age of 118 s ended it. By reading, the connections to etcd had the same fault.

## Fix

Every HTTP socket has a TCP keepalive. The kernel closes a connection 12 s after its last received packet, and libcurl does not reuse a closed one.

## Tests and cost

`test_idle_store_connections_are_closed_after_the_loss_of_their_packets` in `tests/faults/test_connection_faults.py`. An idle connection exchanges one probe every 3 s.
A request that waits for its response now fails after 12 s without any packet from the server's host. A slow server is not affected, because its kernel answers the probes.
