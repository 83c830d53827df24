# A merged shard had 1,750 deltas of one page in one layer

## How it showed

An independent test of splits and merges, by a model, found it in 0.2.0. A page got 250 deltas before each of seven flushes, and
its shard was merged. The documents promise at most 512 for each layer.

## Cause

The merge of two shards, a repair and the merge of unpublished layers created no images.

## Fix

The merge of shards now does. It reads a missing base from the layers of the key's own parent, because the other parent can have
stale pages from before their split. A repair cannot trust its bases, and a merge during an outage cannot read them. These two
mark a layer with such a series in the manifest, and a compaction rewrites it once it is published. Until then it exceeds the
bound. The cost is that rewrite.

## Tests

`test_merged_layer_has_at_most_512_deltas_after_an_image`, and `CompactionAddsImagesToRepairedLayer`.
