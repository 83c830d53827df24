# One missing object blocked a drain, and was not repaired

Found by an independent test of the operator's tools, by a model.

## How it showed

A manifest or layer was removed from the object store while the shard's primary still had it. `node drain` of that server did not
end. No node logged damage or counted a finding, although the new replica kept requesting the object. A `scrub` repaired it from the
primary's copy, and the drain ended about a second later. A flipped bit in the same object did not delay the drain.

## Cause

A secondary reports a missing object as `kUnavailable`, and tells its primary nothing. Since
[the fix of moves during an outage](bug-move-during-store-outage.md), `CacheWarmer` repeats such a prefetch without end, and the
replica does not answer the controller's poll meanwhile. Only a primary repairs, and this one has no reason to read the object.

## Fix

A secondary whose prefetch has failed for 1 s asks the primary to look for missing objects. That reads the manifest and one byte of each file, and
scrubs only a layer that lacks one. The secondary does not say which object it missed, since its error is the same as in an outage.

| Other option | Why not |
|---|---|
| Start a scrub of the database | It reads all bytes at a limited rate, so a large shard's drain would wait for hours |
| Promote the secondary, which then repairs | The former primary's cache can be the last copy, and leaves with it |

## Test

`tests/faults/test_drain_with_missing_object.py`.

## Cost

One new message, and one request for each file every 20 s while a prefetch fails. In an outage the first failed request ends the search.
