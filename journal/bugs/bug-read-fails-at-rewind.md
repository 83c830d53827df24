# A storage read was unavailable without any fault

## How it showed

Seeds 11,383 and 14,838 of the storage model test failed without faults. A client would have retried.

## Cause

The collector had deleted a layer that a split child had inherited, so the child rewound, as designed. The read that found this
tried again at once, above the position. In the second seed the layer became an orphan only when that read adopted the pointer,
after the check for a rewind.

## Fix

The check is repeated after the adoption, and the read waits up to 2 s for the log to be ingested again. Sparing such layers would
need the children to publish before the cutover. A seed proves nothing once its trace has changed. So I added the fix to the code
of 0.2.0 behind a switch, where it acts only in a failed read. Both seeds fail without it and pass with it.

## Tests

`ReadOfCollectedInheritedLayerWaitsForTheLog`. `SeedsThatOnceFailedMatchModel` keeps the seeds.
