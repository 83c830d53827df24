# A log that had stopped before the first copy of its journal's end accepted any older disk

Found by an independent test of the core, by a model's reading, and reproduced in the simulator only. A gap in [the detection of rollbacks](bug-rollback-shortens-log.md). Fixed.

## How it showed

A log was stopped, and etcd had no copy of the journals' ends, as after an upgrade or `metadata recover`. Long after the workers had stored their copies, two of them started on older disks. The log continued without its last commits.

## Cause

An incomplete replica keeps the end that etcd had for it, so that the right disk can return. Without a copy that end was 0, which every disk reaches.

## Fix

Without a copy, the replica gets the journal's end at the worker's start.

## Test

`RollbackTest.LogThatWasStoppedBeforeTheFirstCopyRefusesOlderDisks`.

## Cost

If etcd is lost while a worker runs on a rolled-back disk, its right disk is then refused too, because nothing tells it from an older one. That log needs its other replicas, or `--from-archive`.
