# A repair from the log leaves a shared layer damaged for the other shards

Open. Suspected by an independent reading of the code, by a model, and reproduced on real processes.

## How it shows

After a split, a layer of the parent is damaged in blocks of both children. A read makes one child repair its part from the log. Nothing reads
the other child's blocks before retention releases that log, and its pages then fail with `corruption` permanently.

## Cause

Damage is known only to the shard that has read it. A repair from the log writes a new layer of that shard's range, and cannot reproduce the
shared object byte for byte. The sibling and the sealed parent depend on their own reads and scrubs, as for damage that no shard has seen.
The default scrub interval equals the default retention window, so a periodic pass can be too late.

## Workaround

Run `pagestore scrub NAME` after a finding in a stored layer. Each shard then repairs its part.

## Options

None was built.

| Option | Why not |
|---|---|
| Send the finding to the shards that share the layer | Needs a new message, and a durable record for a shard that is down |
| Request a scrub from their workers | Is lost in the same case, and would compete with a running `scrub` command |
| Verify each layer before retention passes it | Reads all new data once more, and makes retention wait for that |

## Test

`test_sibling_of_a_repaired_child_loses_no_page` in `tests/faults/test_unnoticed_damage.py`. A first version deleted the object, and lost nothing.
