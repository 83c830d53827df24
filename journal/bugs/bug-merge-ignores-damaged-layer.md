# A merge found a damaged layer, and caused no repair

Found by an independent test of the operator's tools, by a model.

## How it showed

One bit of a stored layer was flipped. Each `shard merge` of that shard was then aborted with `stored layer block fails its CRC`. No server
logged or counted a finding, and nothing repaired the layer. A `scrub` repaired it from the log, and the next merge succeeded.

## Cause

The merged shard's builder reads its parents' layers through a temporary `StoreState`, whose damage reaches neither primary.
The controller [checks the manifests](bug-controller-finds-damaged-manifest.md) before a merge, but not the layers.

## Fix

After such a failure the controller has both primaries scrub the database, which reports and repairs the layer, and builds once more.
My first version only started the scrubs and aborted, so the operator's next merge raced with them. Naming only the damaged file would take one merge for each damaged layer.

## Test

`tests/faults/test_merge_with_damaged_layer.py`.

## Cost

A scrub of one database on two workers for each merge that meets damage.
