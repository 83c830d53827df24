# Two replays disagreed on where the history of an absent page starts

Found by the simulator's seed 5036578, and traced by a model at release 0.3.0. The comparison was wrong, and no answer was. Fixed.

## How it showed

The tests' comparison of a read with the layers aborted the run. Both sides had no page for `1663/5/16404:vm:0`. The read had `history_start_lsn=0/1091797`, and the layers had 0.

## Cause

Log statements in the router showed it, without changing the failure. The relation was truncated at `0/1090B08`, which gives the VM page a `vm_tail` piece although it does not exist, and dropped at `0/1091798`.

| Router | Its extents of the relation | Shards that got the drop |
|---|---|---|
| Of the leader | Complete | The two that owned pages or sizes |
| Of a follower, for secondaries and catch-ups | Incomplete | All |

So one replay of shard 4 had the barrier, and another did not. The layers came from the latter, so the read's base must have come from the former; which cache held it was not traced.

## Why no answer is wrong

Complete extents omit only a shard without a version of the relation. A tail piece leaves an absent page absent, and those of the FSM, which do matter, extend the extents. A missing barrier that hides a version would
give one side a page or a size, which the comparison still reports. Without the barrier, `history_start_lsn` is lower, which can only make a quarantine refuse more.
With the exception below, the seed runs to its end and passes the check of its history.

## Fix

The comparison ignores `history_start_lsn` if the key has no page, size, orphan delta or FSM update. That replaces [the exception for sizes](../rolling-restarts.md), which had the same cause and was right.
The scrub of the cache uses the same function, so it cannot raise that false alarm either. The comparison had ignored the sizes themselves, and now includes them.

## Test

None in the suite: the seed has another trace since 0.3.0, and passes either way.
