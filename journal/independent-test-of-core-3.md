# A third independent test of the core

A model tested the unchanged programs of 79fb639c, as separate processes on 4 cores. The load average was 130 to 170 on 32 cores, so no timing is a measurement.
Its scripts are not in the repository, apart from nine profiles of [`tools/promise_check`](../tools/promise_check/README.md#profiles).

## Finds

| Find | Class | Needs |
|---|---|---|
| [Slow name lookups block all other new connections](bugs/bug-slow-lookup-blocks-other-connections.md) | Hang | Host names, and a dead server whose lookups time out |
| [Dead idle connections prolong an outage of S3](bugs/bug-dead-idle-connections-prolong-store-outage.md) | Hang | Open connections that are lost without a reset |

## Recorded load

27 runs of 24 profiles had 583 faults and 7.9 million checked answers, and no wrong answer or lost append. The checkers reported all 32 planted events.

| The checkers also reported | Assessment |
|---|---|
| Calls of 6 to 10 s, and lagging retention (`bit_rot`, `small`) | Probably the lack of CPU; not diagnosed |
| With a disk cache of 128 MiB (`small`), three merges took 119 to 157 s. Beside them, one branch took 96 s, and another timed out after 120 s, 90 s after the last fault | Not diagnosed. By reading, each attempt of a branch chooses the newest LSN again, so it fails while a shard lags by over 20 s |
| Two FSM reads timed out after 30 s (`odd_stripes`) | Not diagnosed; the stripe size was 1, and the branches four and five deep |
| `corruption` after damage of layers whose logs were released or deleted | A known issue |
| A database whose deletion the loss of etcd had interrupted came back without a log, and a branch of its child timed out | The first is documented. The test of the operator's tools found the second too |

## Found right

| Subject | Result |
|---|---|
| etcd 3.4 with TLS, client certificates, and simple tokens or JWTs that expire in 2 s | 3 runs with 61 faults, among them restarts of all members |
| 8 workers for each log server and 16 for each shard server; a random number for each new disk | 2 runs with 69 faults |
| A restart with another `--workers` | 9 of 9 were refused without an effect. Without the option, a server keeps its stored number |
| A recovery during a drain | 5 of 5 drains ended. Two runs of `drained_recovery` lost nothing |
| 12 combinations of outages of etcd, controllers, the store and servers, for 28 s each | Reads of sealed, idle, branch and FSM pages were right. One FSM read timed out after 8 s, while all shard servers restarted without the store |
| 1,024 shards; a chain of 45 branches | Splits, merges, deletions, a recovery and erased caches changed no answer |

## Review of the limit on a replica's lag

The [check with computes](promise-check.md) permits 10 s, plus the time of the queries for which replay can wait. Its script is not in the repository, so only that rule was reviewed.
The rule weakens no check for a wrong answer, and the manual promises no figure. But with consecutive queries it permits any lag, and so cannot detect a replica that has stopped.
The added time should be at most `max_standby_streaming_delay`.

## Leads

Not tried: etcd 3.5 and later, which could not be obtained; wrong wall clocks, IPv6, a versioned bucket under faults, and S3 servers other than MinIO. By reading:

- If the first of a name's addresses does not answer, `TcpConnection::connect` does not reach the second before the call's timeout.
- After missed renames, a shard server's index can lack a name, so a lookup by name fails without a controller.
- Without a controller, a sealed shard asks only its successor's primary, and no warm replica.
- A draining server that is marked lost and gets a new disk counts as removed, which ends its drain.
