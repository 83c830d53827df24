# Bit rot on the disk of MinIO counted as an outage

## How it showed

A second independent test of the core, by a model, found it in 0.2.0. With one bit flipped in a part file, MinIO closed the
connection in the middle of each response. `scrub` had no finding and skipped the rest of the shard, although the log had the
layer.

## Cause

Nothing told one object that always fails from a server that is down.

## Fix

After two broken transfers, the S3 store bisects the range. It reports corruption only if the request for a single byte keeps
breaking, and the identity object is returned after each failure. Counting broken transfers alone would take a proxy that cuts
long replies for damage, and quarantine intact data after an hour.

A status of 5xx stays an outage, because S3 gives it for overload and for the failure of one partition. So damage that a server
reports in that way is not repaired.

## Tests

`test_layer_that_fails_the_checksum_of_minio_is_repaired`.

## Cost

Up to about 100 small requests for each read of such a range.
