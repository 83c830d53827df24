# A leader with slow links to its followers kept its logs

Found by an independent test of the [fix for late followers](bug-dense-restart-fails-reads.md), by a model. Fixed; no release had it.

## How it showed

A leader could send only 200 kB/s to each follower, and ten of its logs got appends of 128 KiB. It kept them for 8 to 21 s, and 11 to 15 appends succeeded
in 10 s. Before that fix, the logs failed over in about 2 s.

## Cause

`PeerLink::handle_failure` treated a follower as reachable after a timeout if any frame had arrived meanwhile, however long the timeouts had lasted.

## Fix

That now holds only in the first second of a series of timeouts, or while the leader's own event loop is saturated. In three runs of the original case,
over 730 appends succeeded, and the longest took 3.2 s.

A first version measured the time since the last successful request. It was dropped, because one success between two timeouts would have excused the second.
Two simulator tests with slow disks in place of slow links did not show the difference.

## Cost

The failover takes about 1 s longer than in 0.2.0. A leader with spare CPU, whose followers are both overloaded for seconds, asks for a successor, as in 0.2.0.

## Test

`LogProgressTest.LeaderWithSlowLinksAsksForSuccessor`. No test covers the exception for a saturated loop.
