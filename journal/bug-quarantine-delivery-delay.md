# A sealed shard that is cut off serves a failed page for up to a second

Found by a model, while it fixed [the sealed shard's quarantine](bug-sealed-shard-misses-quarantine.md). Open.

## How it shows

The servers of a sealed shard and of its child lose their link, and the child then fails a version that the parent owns. The parent
serves it until the child's last response is 1 s old. Without a partition the window is one message. A secondary that is cut off from
the auditor and from its primary likewise misses an audit's finding, until it adopts a manifest or the link returns.

## Cause and options

The parent cannot tell a silent child from one without failures.

| Option | Outcome |
|---|---|
| Ask once, when the parent opens | Built first. The window was the whole partition |
| Ask each second | Built, and kept |
| Ask for each read | Would close the window, and add a request to every later shard for each read below a cutover, which undoes much of a split's gain. Not built |
| The child reports `unavailable` for the first second | Hides the window from clients, but the page has failed all the same |

The same bytes were served without any fault until the evidence arrived, so the delay adds a second to a window of up to a
checkpoint interval or more.

## Test

`test_sealed_shard_that_is_cut_off_stops_serving_at_once` in `tests/faults/test_quarantine.py` is expected to fail.
