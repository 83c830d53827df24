# A dead log follower slowed a sealed shard's relayed reads to one a second

Found by an independent test of [the relay](bug-sealed-shard-needs-successors.md), by a model. No release had it. Fixed.

## How it showed

With a broken link between two shard servers and a dead log follower, a sealed shard served 17 and 19 reads in 15 s, against 9,272 and 10,793 with the follower alive.

## Cause

Each request chose a random log replica, and one failure returned to the direct link and its timeout of 1.5 s.

## Fix

The shard keeps a replica until that fails, and returns to the direct link after all have failed, or after 60 s.

## Test and cost

`test_sealed_shard_keeps_a_working_relay`. If the direct link has recovered while all log replicas are silent, reads now wait
1.5 s for each of them, and not once.

## Later

With [read leases](../read-leases.md), a sealed shard sends nothing to its successors, and so needs no relay.
