# The release of a parent's log loses pages of its branch

Found on real processes by independent tests of shards and of recovery, by models.

## How it shows

One bit of a layer that a branch has inherited flips while the parent has its whole log. The parent's read-back repairs only its own copy, or does not have the layer any more, and the log is released.
Reads of the branch then fail with `corruption` for good.

## Cause

The controller polled only the shards of the database whose log it released. Branches were added after the [read-back](../read-back.md).

## Fix

`LayerReadBack` polls the primaries of every descendant that has inherited part of the released entries, and then saves their backups. It also waits for running creations, which can have read a manifest from before a repair.
A descendant gets the release of its entry 1, which stands for all inherited history. So release 0.3.0 answers the request correctly. From version 8 on, a hint narrows it to the layers that start in the released LSNs.

| Rejected | Why |
|---|---|
| Selection by `origin` | A merged or repaired layer has none |
| No hint | Each release would read all inherited data, and a layer that is lost for good would keep the log for an hour |
| `visit_relatives` | Its last step holds the family's lock, so a repair would block creations |

Three further causes came from reading:

- A file remembered only its last attempt. The releases of two relatives would have overwritten each other's marks, and repeated their reads without an end.
- The merge of a branch's shards did not read its output back, although the ancestor's log could be gone. Every such merge does now.
- The search by LSN stopped at a deleted ancestor that it did not need, and refused a layer with `folded_lsn` above `max_lsn`. The next layer's start bounds that replay.

An independent test of this fix, by a model, found that five clients which create branches stopped the release: each poll had a new branch. An attempt now reads a fixed set, waits for running
creations, and adds only the branches of databases that had not finished by the previous wait. `tests/faults/test_deletion_of_parents.py` has that load.

## Cost

For one retention window after its creation, each release of the parent sends requests to the branch's shards, which opens them, and waits for their servers. Shards on one worker share the reads.
Before version 8 is active, each such release reads all inherited layers.

## Tests

`BranchRepairTest` and `RandomBranchRepairTest` in the simulator. The latter damages layers while their logs exist, between writes, branches, splits, merges, releases and deletions.
`StorageModelTest` now damages branches too, spares no barrier file, and refuses `corruption` from a primary.
