# `metadata recover` skipped a publication whose layer a cache could repair

Found by an independent test of [the check for overwritten layers](bug-recovery-adopts-overwritten-layers.md), by a model. That check caused it.

## How it showed

A bit was flipped in the root block of a stored layer, whose cached copy was intact. The log's archive was damaged too, and etcd was lost. After the recovery the shard stayed at LSN 0/0.

## Cause

The check took any root that failed its CRC for an overwritten file, and returned to an older pointer. I had assumed that this was always safe, as for a missing file. But the older pointer needs the log.

## Fix

A copy is skipped only on evidence of a second writer: a stored manifest that names the same file with another root. Otherwise the copy is adopted, and the shard repairs the layer.

## Test

`tests/faults/test_recovery_with_damaged_root.py`.

## Cost

If a root fails its CRC, the recovery reads the database's manifests. An overwritten layer that no manifest names is taken for damage.
