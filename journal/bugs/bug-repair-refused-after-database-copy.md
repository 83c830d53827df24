# After one database copy, no younger layer could be repaired from the log

## How it showed

An independent test of storage, by a model, found it in 0.2.0. Retention had passed a `FILE_COPY`. A bit flip in a new layer
without a page of the copy stayed unrepaired, although the log had its whole range.

## Cause

The check compared the materialization with the last LSN of the layer, and never with its first.

## Fix

It compares both, and matters only for blocks without a duplicate; see
[bug-repair-loses-fsm-images.md](bug-repair-loses-fsm-images.md), also for the cost. The rebuild of a quarantined key looks only
at copies into that key's directory.

## Tests

`test_layer_after_expired_database_copy_is_repaired`, `ImagesAboveThePreparedLsnNeedNoDuplicate` and
`KeyOfMaterializedCopyIsRebuiltOnItsImage`.
