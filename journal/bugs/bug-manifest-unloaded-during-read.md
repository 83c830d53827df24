# A secondary retried an FSM image for ever

## How it showed

Seed 11,615 of the storage model test never became idle.

## Cause

A read marked the store as used only at its start. If it outlasted two idle timeouts, the store unloaded its manifest, and the
next step of an FSM read failed.

## Fix

A read counts as a running job. A seed proves nothing once its trace has changed. So I added the fix to the code of 0.2.0 behind a
switch, and turned it on only after the faults. The seed fails without it and passes with it. There is no cost.

## Tests

`ReadThatOutlastsIdleTimeoutKeepsTheManifest`. `SeedsThatOnceFailedMatchModel` keeps the seed.
