# A shard's catch-up never left a log follower whose disk was stalled

Found by an independent test of the log, by a model. Fixed.

## How it showed

With one follower's disk stalled, a new shard replica served no read for the 90 s observed, while appends succeeded.

## Cause

The leader refers a long catch-up to a follower. The shard judged its source by probes, which the follower answers from memory,
and exempted the source of a catch-up from the check of its commit index.

## Fix

A stream that is not live, and whose position has not advanced for 3 s, moves to another replica. The timeout doubles with each
such move, since one large entry is equally slow everywhere. This also covers hanging archive reads, and every kind of catch-up.
A timeout on the follower's disk reads would have covered only one cause. Ending the exemption would have missed a disk that stalls
while the log is idle.

## Tests

`tests/simulation/stalled_catch_up_test.cc`. Two tests on real processes, with a stalled FUSE file system and with a loop device on a frozen
one, were discarded because they also passed without the fix; the reason is unknown.

## Cost

A step of a catch-up that takes more than 3 s is repeated at another replica, unless [its frame is still arriving](bug-catch-up-abandons-large-entry.md).
