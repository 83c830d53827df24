# A sealed shard that is cut off served a failed page for up to a second

Found by a model, while it fixed [the sealed shard's quarantine](bug-sealed-shard-misses-quarantine.md). Fixed.

## How it shows

The servers of a sealed shard and of its child lose their link, and the child then fails a version that the parent owns. The parent
serves it until the child's last response is 1 s old. Without a partition the window is one message. A secondary that is cut off from
the auditor and from its primary likewise misses an audit's finding, until it adopts a manifest or the link returns.

## Cause and options

The parent cannot tell a silent child from one without failures.

| Option | Outcome |
|---|---|
| Ask once, when the parent opens | Built first. The window was the whole partition |
| Ask each second | Built second |
| Ask for each read | Closes the window. Rejected at first for its cost, and then chosen |
| The child reports `unavailable` for the first second | Hides the window from clients, but the page has failed all the same |

The same bytes were served without any fault until the evidence arrived, so the delay adds a second to a window of up to a
checkpoint interval or more.

## Fix

Each page read of a sealed shard sends its keys to the later shards that have them, and waits for their responses. Those first verify
their pending versions of the keys. That removed the parent's cache of responses and of pending keys, and the mutex behind which one dead
child delayed the reads of its sibling's keys. A response has only the entries of the requested keys.

The window of a [replica of the same shard](bug-isolated-replica-misses-quarantine.md) remains.

## Test

`test_sealed_shard_that_is_cut_off_stops_serving_at_once` in `tests/faults/test_quarantine.py`.

## Cost

One more round trip for each page request below a cutover, to all later shards with its keys in parallel. It was not measured.
Such reads [wait](bug-sealed-shard-needs-successors.md) from the start of a later shard's outage, and not from its first second's end.
