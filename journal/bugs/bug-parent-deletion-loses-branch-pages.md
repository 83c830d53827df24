# The deletion of a parent makes repairable damage of its branch permanent

Suspected by reading, and reproduced on real processes by a model.

## How it shows

One bit of a shared layer flips, and `database delete` of the parent follows. The branch's `scrub` cannot repair the layer, and its `restore` fails with `corruption`.

## Cause

The deletion erased the log without a read-back, and a repair refused the log of a deleted database.

## Fix

1. Before the deletion, the leader uploads its unarchived entries, and reads back the objects of its journal.
2. The purge spares the archive until the descendants have passed a `LayerReadBack`. The deleted record stays meanwhile, so a later controller continues.
3. A repair reads the archive of a deleted ancestor directly.

If the first step fails, as without a log majority or with a full store, the descendants read back before the deletion. Damage then refuses the command.

| Rejected | Why |
|---|---|
| Always read back before the deletion | The command would last for terabytes of reads |
| Keep the log's replicas until the reads end | Every part of the controller and of the log servers would need a further state |
| Only keep the archive | A small database has no archive yet, as in the reproduction |

An independent test of this fix, by a model, found two regressions:

- The first step can last as long as a shard server is paused, and the check for a live writer preceded it. A deletion that had failed for its caller later took effect, under a new writer.
  From version 8 on, the controller looks for a writer again after that step, and compares the commit LSN: a second test showed that the first alone misses a writer that has closed. That request stores nothing, so the command now also sends it before the activation, if all controllers have version 8.
  The bug remains for the command of 0.3.0, whose request is the one that `--force` sends. Before the activation, it remains beside a controller of 0.3.0, and for a token that may not read the controllers' versions.
- On a full store, the read-back waited until the branch had published its new layers, so the parent could not be deleted. It now waits only for edits that have replaced a stored layer.
  [The space can still stay in use](bug-full-store-keeps-deleted-parent.md).

## Cost

The archive of a parent is erased after those reads, and not while a descendant's shard has no server. The command reads what the leader's journal has of that log.

## Tests

`BranchDeletionTest`, `RandomBranchRepairTest`, `tests/faults/test_deletion_of_parents.py` and `tests/compatibility/test_deletion_before_activation.py`.
