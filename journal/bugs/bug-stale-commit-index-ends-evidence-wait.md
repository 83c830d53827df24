# A failed page was served after the log servers had restarted with the shard server

Found by an independent test of the quarantine and scrub fixes, by a model. Fixed.

## How it showed

A page was refused by evidence that an outage of the object store had left unflushed. The shard server and all log servers were killed,
as in a power loss. After their restart, `page get` returned the wrong row, although no log replica lacked an entry.

## Cause

A restarted shard [waits](bug-unflushed-evidence-after-restart.md) for the commit index of its first subscription, or for a live frame.
A restarted log replica accepts subscriptions before the election. Its commit index is then the one that its last journal record has,
which is before the evidence, and its stream is live there.

## Fix

The subscription's response has the replica's last entry that may be committed. That is the commit position only on a leader that has
committed in its epoch, and otherwise the end of its log. The shard waits until it has reached that index or a later epoch, which can have
replaced the entry. A live frame no longer ends the wait. Neither does an idle close or a split.

| Option | Outcome |
|---|---|
| Refuse subscriptions until the election | Without a majority, no shard could catch up, even if the log's end is known to be committed |
| Ask the leader for the commit index | Covers lagging replicas too, but each restarted shard would need a majority |
| Wait for the last index alone | Never ends on an idle log whose uncommitted suffix is replaced by a shorter one |
| Wait for the last index or a later epoch | Chosen |

Not covered: a log replica that has not received the entry with the evidence. That [is open](bug-rolled-back-leader-reports-empty-tail.md).

## Tests

`tests/faults/test_quarantine_log_restart.py` restarts one log server first, so that no election can hide the stale index. The replaced
suffix, the idle close and the split have no test of their own.

## Cost

While the log has no majority, a restarted shard serves no page if its source has an entry that it does not know to be committed. That
is the usual state of a restarted log replica. The response to `SubscribeRequest` has a position instead of an index.
