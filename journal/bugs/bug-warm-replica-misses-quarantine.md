# A warm replica served a page that its primary had quarantined

Found by an independent test of the quarantine, by a model. Fixed.

## How it showed

A sealed shard got a warm replica while an image was in its primary's queue. After the failure, `page get --shard` returned
`corruption`, but an ordinary read asked the other replica and returned the wrong row.

## Cause

A secondary verified nothing, was told of no failure, and polled its pointer only while it had buffered pieces.

## Fix

The replica takes the [pending versions](bug-split-child-misses-quarantine.md) from the manifest and from its own tail, and checks
them before a read. It also [receives the failure](bug-sealed-shard-misses-quarantine.md), and then polls until a manifest has or
releases it. The message alone would race with the client's retry. Not retrying would leave released clients and hedged reads
wrong. Running the background verifier on secondaries too would have halved the rate of the worker's primaries.

## Tests and cost

`test_warm_replica_refuses_a_page_that_its_primary_has_failed` in `tests/faults/test_quarantine.py`, and `PendingVerificationTest`.
A secondary keeps about 50 bytes for each image in its tail.
