# A scrub reported a collected manifest as damage

## How it showed

An independent test of storage, by a model, found it in 0.2.0. A primary was paused until its shards had failed over, and resumed
with a scrub request waiting. It reported its manifest as missing and unrepaired.

## Cause

A store with a writer term trusted its own pointer.

## Fix

The scrub loads the pointer before it reports a missing manifest or layer. Without etcd, it reports that it has skipped data.

## Tests

`test_scrub_of_resumed_primary_reports_no_collected_manifest` depends on a race. `ScrubOfReplacedPrimaryReportsNoCollectedObject`
does not.
