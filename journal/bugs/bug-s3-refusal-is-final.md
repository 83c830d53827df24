# An S3 status of 403 was a final error, and stopped a restart

Found by an independent stress test, by a model. Fixed.

## How it showed

A clock was 20 minutes ahead for 5 s, and MinIO answered `RequestTimeTooSkewed`. `export` failed with `invalid argument`, and a
restarting log server exited.

## Cause

Every unlisted status of 3xx or 4xx was `kInvalidArgument`, which suits a wrong configuration of a new node. A key rotation, a load
balancer's 404 and an expired certificate took the same path, and repair took the error for the final result of a replay.

## Fix

`RequestTimeTooSkewed` is always retried. A longer list of codes would miss the next one. So a store that has the cluster's identity
returns every refusal as `kUnavailable`, with the server's message, and a restart treats a refused read of the identity as an outage.
A new node still exits with the cause, and so does any node whose store answers `NoSuchKey` for the identity.

The first version did that at a restart only for status 403, as a model found by reading the code. A 400 for an expired token, or a balancer's
404, still ended the node, and so did any refusal of the listing that follows. Now only `NoSuchKey`, `NoSuchBucket` and a certificate error do.

## Tests and cost

`test_refusal_is_an_outage` in `tests/faults/test_store_outages.py`. A known node that restarts with a wrong key now runs.
It logs `object_store_unavailable`, and `/health/ready` names the cause.
