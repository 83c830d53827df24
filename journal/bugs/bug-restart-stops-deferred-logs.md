# The restart of a second log server stops the idle logs whose failover is deferred

Found by a model in an [independent test](../independent-test-of-deferred-repairs.md). Fixed for planned stops. No record is lost.

## How it showed

Of three log servers, one was killed, and another was restarted 10 s later. 36 idle databases were then opened; the killed server had led 13 of them.
With 540 databases, the failover was deferred, and none of those 13 could elect a leader. With 300 it was not deferred, and 6 failed: those whose new leader had restarted.
In both clusters, all logs worked within 2 s of the first server's return.

## Cause

A restarted replica counts in no majority until a leader has brought it up to date. A deferred log has no leader for up to 60 s, so the restart of either remaining member stops it.
A planned stop does not prevent that, because its hand-over covers only the logs that the stopping server leads.

## Fix

The first request of a log server's hand-over ends the deferral of each of its logs whose leader is not up. The server then serves for 18 s, because a peer is down, so those logs elect a leader while it can vote.
In `FleetFailoverTest.LogsOfStoppingServerHaveRunningLeaderDuringOutageOfZone`, the logs of the other servers stay deferred.

A crash of the second server still stops them, as the crash of the leader stops any log with a member down. Deferring only shards would avoid that, and was not chosen:
a zone's loss would again cause about 9,000 elections of idle logs, each of which makes all closed shards of its database renew their watches, while the active databases need the servers.
