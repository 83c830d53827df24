# Bit rot in a manifest on MinIO counted as throttling

Found by an independent test of the operator's tools, by a model.

## How it showed

One bit of a manifest flipped on MinIO's disk. `scrub` had no finding, and after a failover the shard served nothing. Its retries lowered
the worker's read rate to 5 requests a second, so cold reads of other databases timed out.

## Cause

The [earlier fix](bug-bit-rot-in-s3-server.md) probed only after broken transfers, which MinIO gives for a request with `Range`.
Manifests and backups are read without it, and get `503 SlowDownRead`.

## Fix

The first such answer to a request starts the same probe, before it counts as throttling. The code alone is no proof, since it also
asks for a lower rate, and false damage is quarantined after an hour. A review, by a model, found that `metadata recover` did
not probe, as it knows no identity object yet. A listing now stands in for that.

## Tests

`test_manifest_that_fails_the_checksum_of_minio_is_repaired` in `tests/faults/test_unreadable_metadata.py`.

## Cost

One more request for each read that gets `SlowDownRead` for another reason.
