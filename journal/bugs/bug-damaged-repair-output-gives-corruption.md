# Damage of a repair's own output counts as the absence of a source

Seen once in a random test of shards, and then reproduced on real processes, by models.

## How it shows

A manifest is rebuilt from the log, and the first new layer is truncated on the local disk. The read fails with `corruption`, and succeeds half a second later.

## Cause

Every `corruption` of an attempt counted as "no source", also that of the check after an upload.

## Fix

`make_output_error` turns damage that a repair finds while it builds, verifies or scans its own layers into `unavailable`. Before, damage during the scan for required images could also have counted as lost images.

## Test

`RepairOutcomeTest.DamagedOutputOfAManifestRepairIsTransient`.
