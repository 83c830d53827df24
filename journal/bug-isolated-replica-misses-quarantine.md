# A replica that is cut off serves a page that another has failed

Found by a model, while it fixed [the sealed shard's delay](bug-quarantine-delivery-delay.md). Open.

## How it shows

A shard's server is cut off from all nodes, but not from clients. Its replacement ingests the evidence and quarantines the page. A client with the
old route still gets the failed version from the first server. A secondary that merely lags has the same window for the duration of one message.

## Cause and options

The replica has neither the evidence nor the failure. It serves the bytes that every replica served before the evidence existed.

| Option | Outcome |
|---|---|
| Confirm the commit position or the route for each read | Closes the window |
| A lease from the log or the controller | Limits it to the lease |
| Clients stop after one replica's verification failure | Helps only a client that has asked the other replica first |

The isolated server cannot tell this partition from an outage of the log, etcd and the controllers, in which reads must continue. So the first two
options end the reads of every shard, healthy or not, in such an outage, and the first adds a round trip to every read. None was built.

## Test

`test_isolated_replica_refuses_a_page_that_its_replacement_has_failed` in `tests/faults/test_quarantine_availability.py` is expected to fail.
