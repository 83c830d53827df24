# A repair from the log leaves a shared layer damaged for the other shards

Suspected by an independent reading of the code, by a model, and reproduced on real processes.

## How it shows

After a split, a layer of the parent is damaged in blocks of both children. A read makes one child repair its part from the log. Nothing reads
the other child's blocks before retention releases that log, and its pages then fail with `corruption` permanently.

## Cause

Damage is known only to the shard that has read it. A repair from the log writes a new layer of that shard's range, and cannot reproduce the
shared object byte for byte. The sibling and the sealed parent depend on their own reads and scrubs, as for damage that no shard has seen.
The default scrub interval equals the default retention window, so a periodic pass can be too late.

## Workaround

Run `pagestore scrub NAME` after a finding in a stored layer. Each shard then repairs its part.

## Fix

In each retention round of a database that has been split or merged, the controller asks the primaries for their findings (`ShardScrubber`).
After a new one in a stored layer, it has every shard of the database scrubbed by its primary, sealed ones included, and repeats the request
after a restart, a move or an error. It releases no log of that database meanwhile, for at most 24 h, nor while a primary does not answer.

| Rejected option | Why |
|---|---|
| The shard requests the scrubs itself | The scrubs race with the release of the log, and a restart loses the request |
| Send the finding to the shards that share the layer | Needs a new message, and a durable record for a shard that is down |
| Verify each layer before retention passes it | Reads all new data once more, and makes retention wait for that |

## Cost

One request to each primary's worker in a round. A pass at the default rate after a finding, and after each takeover while a worker lists it.
A `scrub` command or a merge's scrub waits for that pass.

## What remains

Findings are in memory. If the server that has repaired its part restarts, or ceases to be a primary of the database, before the next round,
the controller does not learn of it. The other shards then depend on their periodic scrub, as for damage that no shard has seen.

## Test

`test_sibling_of_a_repaired_child_loses_no_page` in `tests/faults/test_unnoticed_damage.py`. A first version deleted the object, and lost nothing.

## Final fix

Every shard that has the layer now makes a [read-back](../read-back.md) before its log is released. That closes the remainder, and `ShardScrubber` is deleted.
