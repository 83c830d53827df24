# With a draining log server, a member that cannot lead was appointed again and again

Found by an independent test of the core, by a model.

## How it showed

One of three log servers is draining. Another is cut off from its peers, but answers pings. Appends then stop in some logs, although the draining and the third server are a
healthy majority. The epoch rose by about 70 in 40 s. Without the drain, a new leader takes over within seconds.

## Cause

`rotate_log_leader` appoints the next member, which can be the draining one. `repair_leader` at once replaces a draining leader by the member with the fewest leaderships, which is the
one that has just failed. The healthy member is never tried.

## Fix

A draining member that a rotation appoints leads for 5 s, and is then replaced by the next member in the rotation's order. Skipping draining members
would stop a log whose only healthy members are draining. The order alone would not help there either, since the failed member is the only successor.

## Test

`tests/faults/test_election_during_drain.py`, with one and two draining servers.

## Cost

A drain can take 5 s longer. If only draining members can lead, appends pause for one failed election every 5 s.
