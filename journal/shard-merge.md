# Merging shards

## Problem

Shards only split. A hot spot that keeps moving added two entries to the map at each move, and the map never
lost one, so automatic splits ended for good after about 500 moves.

## The merged shard's first manifest

Only the last option was built.

| Option | For | Against |
|---|---|---|
| Commit, let both parents flush, and combine their manifests | No rewrite, and equal positions | Reads above the cutover wait for two flushes, the object store, etcd and the controller. A split's cutover needs none of them |
| List both parents' layers before the commit, each with its range and a last LSN | No rewrite | Reads, compaction, repair and the version set assume that each layer has every piece of the shard between two positions. Each needs a second case |
| Rewrite both into one layer before the commit (chosen) | One compaction applies the ranges and the last LSN. The result is an ordinary shard, which catches up while its parents serve | The time grows with the size, and retention waits meanwhile |

A merge is never urgent, so its duration matters little, and any split cancels it. Automatic merges stop at a
quarter of the largest shard size.

**Ranges apply to pieces, not to barriers.** A layer from before a split still has the pages that the sibling
has dropped, and the sibling may have dropped the barrier too. `LayerFromBeforeSplitDoesNotRestoreDroppedPage`
returns such a page without the range. A barrier is true for every key, so the union of both sets is right.

**A quarantine prevents a merge.** Taking both quarantines is exact, but a key is rebuilt by replaying the log
of its layers, and the merged layer spans the whole history.

**The commit waits for a backup.** A split child can be recovered from any pointer of its parent. A merged shard
cannot, and with the left parent's pointer it would silently lack the right half.

## The map

The map's encoding is in stored logs, so it has no new field: a merged shard is one whose range is wider than
that of its `parent_id`.

A retirement does not raise the map's version. A recovery of the metadata takes back the last change of an
uncommitted map, and could not tell a retirement from a decision. Retiring within the decision entries has no
such problem, but would put a backup into each split.

The limit of 1,024 still counts sealed shards within the retention window, because they own those LSNs.

## The policy

Only cuts that the controller has made for load are removed, so the initial shards and an operator's splits
stay. Both sides must have a quarter of the hot load for an hour. A shard that is hot once a day therefore splits
and merges once a day.

## What the checks found

`spec/merge.pml` held at its first run, and fails without each of its eight rules. The first 400 simulator seeds
had 659 merges, no wrong answer, and 11 crashes from two causes: the rewrite had no handler for suspect versions,
and a replica looked up its own shard after the log had retired it.
