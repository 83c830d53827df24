# An upgrade dropped the images that awaited verification

Found by an independent test of the upgrade, by a model. Fixed.

## How it showed

Release 0.2.0 had flushed an image that contradicts a page, and was stopped for the upgrade before its verifier reached it. The page was then served
for good, and `scrub` exited with status 0.

## Cause

Those releases keep the queue only in memory, and their manifests are read as having no pending version.

## Fix

A scrub, which is a step of the upgrade, checks every image in the unexpired layers of those releases, at its own rate. Checking them before the first
read would make each upgraded shard unavailable for a scan of its layers.

Until that scrub the version is served, as any whose evidence the verifier has skipped. A compaction before it makes a layer look verified.

## Test and cost

`PendingVerificationTest.ScrubVerifiesTheLayersOfAnEarlierRelease`. Each pass reads such a layer twice and replays one page for each image, until
retention has passed the layer.

## Second fix

The manifests of those releases now have a [verified LSN](../verification-cursor.md) of 0. The primary scans their unexpired layers once, without a scrub,
and a compaction no longer hides them.
