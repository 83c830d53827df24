# A shard server that was down delayed the repair of idle databases' logs

Found by a model in an [independent test](../independent-test-of-deferred-repairs.md), before any release had the deferral. Fixed.

## How it showed

A cluster of real processes had 540 idle databases, and one shard server was killed. Then:

| Further faults, 22 s apart | Before the fix | After the fix |
|---|---|---|
| The disk of one log server is replaced, and then that of another | `node wait` timed out with 540 recovering logs. After the second disk, all 36 tested databases had lost their log's quorum for good | `node wait` returned after 4 s; no failure |
| One log server restarts, and then another is killed | `node wait` timed out with 180 recovering logs. 12 of the 36 could elect no leader | `node wait` returned after 4 s; no failure |

With mocks, a stopping log server also kept 51 of its logs, and a drain left 152 members on its server.

## Cause

`DeferredRepairs::try_defer` postponed the whole examination of a database that had its leader or any primary on a server that was down. That examination also replaces lost
members and restarted leaders, which the return of that server does not repair. So these logs kept only two counting replicas for up to 60 s.

## Fix

A database is not deferred if a member of its log is lost or draining, or if its leader is on another server and has restarted or is stopping. Its shards then fail over too.

The tests are `DeferredShardTest` in `src/controller/fleet_failover_test.cc`. All four failed before the fix.
