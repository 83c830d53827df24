# A warm replica hides the primary's final `corruption` from the C++ client

Found by an independent test of commit 334e507, by a model. That commit has caused it. Fixed.

## How it shows

A shard has a warm replica, and a key whose read fails for good, such as a delta without a page or a block that nothing can repair. Both servers are healthy.
The C++ client, and so each command, repeats the read until its deadline and returns the transient `unavailable`. With one replica it returns `corruption` at once, as Python does with two.

Callers that tolerate `corruption` then fail. `verify` of a healthy database exits with 1 while [its retention LSN is within the base backup](bug-verify-starts-within-backup.md).

## Cause

`defer_damage_to_primary` changes the error of the key, in a successful response. `Call::receive_response` passes a key's error to `handle_failure` only if it is `kCorruption`.
So the secondary's `kUnavailable` is accepted as the call's output, and displaces the primary's error. The new check in `select_replica` is not reached.

`CorruptionAtPrimaryIsReportedDespiteSlowRefusalsOfSecondary` scripts an error of the whole request, which a server sent only for a listing.

## Fix

The secondary refuses the whole request with `unavailable`. Every client, also that of 0.2.0, then refreshes its route and keeps the primary's error.
A change of `Call::receive_response` was rejected, because it would miss released clients. A reply with a failed verification is sent unchanged.

## Cost

After such a refusal, a C++ client sends that secondary only one read of the shard every 1 to 50 ms, until one succeeds. While it cannot reach the primary,
its reads of a damaged key can therefore hold up its other reads of the shard.

## Test

`tests/faults/test_final_corruption_with_warm_replica.py`. The controls have one replica.
