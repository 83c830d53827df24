# A log stopped for good although two of its three disks were intact

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

One follower had lost its disk and was down. The other started once without its mount, and then with it. From then on every call failed, and
`node wait` timed out.

## Cause

The leader removed the voter whose disk seemed lost as soon as its replacement had caught up. That left the leader and the follower that was down
as the only voters, so the change could never commit. No further change may follow an uncommitted one, so the returned disk stayed a learner.

## Fix

A leader proposes a membership only if a majority of its voters is caught up and reachable.

A follower can still fail between that check and the commit. The log then has two bad disks, and stops as documented.

## Tests

`LogFailoverTest.VoterWhoseDiskReturnsCountsWhileAnotherIsLost`.

## Cost

None: a change that this delays could not have committed.
