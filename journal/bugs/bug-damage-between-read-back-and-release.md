# A layer that is damaged between its read-back and the release is lost

Known from reading, and reproduced in the simulator by a model.

## How it shows

One shard has read its layer back, while another still reads. The layer is damaged, and the log is released. The fault model permits a loss only for damage after the release.

## Cause

[The journal of the read-back](../read-back.md) concluded that no check can coincide with the deletion. That is true, but the release and the removal of the objects need not coincide either.

## Fix

The controller commits the first index, has the same layers read back again, and only then removes the archive objects. A repair reads released entries from the archive.
Nothing new is stored: objects that end directly below the first index tell a later controller to repeat the second read.

The first read stays. It keeps the entries in the journals while a repair is pending, and a shard server of release 0.3.0 cannot repair from released entries.

## Cost

Each layer is read back twice instead of once, and the objects stay for that time. Damage after the second read is [still a loss](bug-single-copy-after-release.md).
Six tests that expect such a loss had waited only for the first index, and now also wait for the removal.

## Test

`LateDamageTest`, with and without a takeover between the two steps.
