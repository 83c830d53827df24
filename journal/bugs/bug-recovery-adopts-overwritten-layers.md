# `metadata recover` adopted a pointer whose layers had been overwritten

Found by the cluster simulator, in seeds 9,614 and 24,177 of commit da3cc13.

## How it showed

After a rollback of etcd and a recovery, reads failed with `corruption` for about 2 s, until the shard had repaired two layers from the log. No fault had damaged an object.

## Cause

The object store had been down, so the cluster's backup was no newer than etcd's snapshot. The controller and a shard server restarted, and so could not notice the rollback.
The server claimed writer term 1 again, and overwrote that term's first objects with other content. A pointer copy from before the rollback survived, because it had a
higher sequence number. The recovery took it for the newest, and checked only that its files existed.

Two more cases follow from the code. The manifest was not compared with the CRC in the copy. And a file whose name preceded the backup's pointer was not checked at all,
although a backup from after the rollback lets the collector delete it.

## Fix

A copy is adopted only if its manifest has the copy's CRC, and if every file that the backup's manifest lacks exists and is not overwritten. A file is overwritten if
its root block fails the expected CRC, and [another manifest names it with another CRC](bug-recovery-skips-repairable-layer.md).

| Other option | Why not |
|---|---|
| Random first sequence numbers | Nothing would be overwritten, but the abandoned history would rank above the current one in half of the cases, for the whole term |
| The CRC of each whole file | A recovery would read every layer that was written since the backup |

## Tests

`RecoveredPointerTest.SkipsCopiesWhoseObjectsARepeatedTermHasOverwritten` and `SkipsCopyWhoseManifestHasOtherContent`.

## Cost

A recovery makes one ranged read for each such file, eight at a time.

## Final fix

A shard server that had accepted the rolled-back etcd could still overwrite an adopted layer after the recovery's check, or without a manifest that names it.
Since 0.3.0 each name has a [random tag](../recovery-without-erasure.md#object-names), so nothing is overwritten. The detection and its first test are replaced by
`RecoveredPointerTest.RepeatedWriterTermOverwritesNoObject` and `SkipsCopyOfALostHistoryWhoseLayerMayBeCollected`.
`tests/faults/test_repeated_writer_term.py` rolls back a real etcd.
