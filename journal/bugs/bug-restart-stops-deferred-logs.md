# The restart of a second log server stops the idle logs whose failover is deferred

Found by a model in an [independent test](../independent-test-of-deferred-repairs.md). Open. No record is lost.

## How it showed

Of three log servers, one was killed, and another was restarted 10 s later. 36 idle databases were then opened; the killed server had led 13 of them.
With 540 databases, the failover was deferred, and none of those 13 could elect a leader. With 300 it was not deferred, and 6 failed: those whose new leader had restarted.
In both clusters, all logs worked within 2 s of the first server's return.

## Cause

A restarted replica counts in no majority until a leader has brought it up to date. A deferred log has no leader for up to 60 s, so the restart of either remaining member stops it.
A planned stop does not prevent that, because its hand-over covers only the logs that the stopping server leads.

## Possible fix

The hand-over could end the deferral of every log with a member on the stopping server, and wait for their elections. A crash would still stop them, unless only shards were deferred.

The expected failure is `FleetFailoverTest.LogsOfStoppingServerHaveRunningLeaderDuringOutageOfZone`.
