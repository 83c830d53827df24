# A read skipped its pending evidence while a layer was damaged

Suspected by an independent test of the quarantine, by a model, and reproduced in a unit test. Fixed.

## How it showed

The layer with a pending image was missing after a restart. A read of the version that the image contradicts returned it.

## Cause

The verifier kept a version pending if it could not be loaded while any layer awaited repair, but reported success to the read.
That included transient errors, and evidence in intact layers.

## Fix

It returns the error. A read that needs no pending version is unaffected.

## Test and cost

`SlowVerifierTest.ReadFailsWhileTheLayerWithItsPendingEvidenceIsMissing`. Such a read fails until the repair, or for up to the hour after which the block
counts as lost. Lost evidence is then dropped.
