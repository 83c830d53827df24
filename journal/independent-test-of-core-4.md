# A fourth independent test of the core

A model tested the unchanged programs of e480a3d9, as separate processes on 12 shared cores. The load average was 120 to 420 on 32 cores, so no timing is a measurement.
**It found no bug.** It added six profiles to [`tools/promise_check`](../tools/promise_check/README.md#profiles).

## Recorded load

20 runs of 14 profiles had 319 faults and 10.1 million checked answers, and no wrong answer or lost append. In four runs the checkers were given planted events, and reported all 32 each time.

| Profiles | Runs | Result |
|---|---|---|
| `clocks`, `clocks_s3`: wall clocks that are wrong by 30 s to 400 days | 3 | No failed client call. A controller that started 400 days behind exited with `certificate is not yet valid`. An error of the harness ended that run early |
| `long_outages`, `slow_store`: unpublished layers on small disks; long chains behind a slow store | 3 | No violation |
| `drained_recovery`, `branches`, `bit_rot`, `ambiguous`, `short_timeouts`, `dense_barriers` | 6 | No violation. The first had two recoveries during a drain |
| `identity` | 2 | The first ended early: a replacement exited because the former server had resumed and answered its probe. That is intended, and the harness now starts it again |
| `damaged_disks` | 1 | Ended early: four scrubs in a row met servers that other faults had stopped. The harness now retries for 120 s |
| `loaded`, `loaded_upgrade` | 5 | Below |

A cluster on IPv6 with TLS created, split and scrubbed an empty database.

## Runs under load

**None held half of the main job's load,** so they do not show availability at that load. The profile changed between them.

| Seed | Offered MB/s of the fast databases | Held MB/s | Held reads/s | Answers for real WAL | Reported |
|---|---|---|---|---|---|
| 1 | 94 | 25; 54 in the first phase | 3,234; 6,955 in the first phase | 2,980,290 | 7 failed reads, slow FSM reads, lagging retention. Four scrubs under load took over 90 s each, which ended the run. Its synthetic record was not checked |
| 2 | 17 | 15 | 2,141 | 1,243,023 | 15 failed calls, lagging retention |
| 3, with the upgrade from 0.3.0 | 11 | 8.5 | 1,373 | 1,317,848 | 6 failed calls, lagging retention, an audit of over 60 s |
| 4 | 44 | 18 | 1,373 | 633,247 | 24 failed calls, reads of up to 22 s without a recent fault, lagging retention, four audits of over 60 s |
| 5, with the upgrade | 5.5 | 5.8 | 1,333 | 1,108,283 | Nothing but the low load |

The probable cause is the lack of CPU time, above all for the background threads; no run on an idle machine confirms that.
In seed 2, merges took over 30 s and held retention back, and two damaged manifests were rebuilt from the log only after over 80 s, with two further faults between.

Three rules of `check_record.py` now permit what the manual states, and one permits a slow shard operation. Nobody else has reviewed them.

| Now permitted | Reason |
|---|---|
| Retention stands still for an hour after `metadata recover` | The recovery's lease |
| A branch of a branch is refused below the latter's branch point | It needs an ancestor's log |
| Exit status 2 while a server is replaced or cloned | The guard of node names |
| A split, merge or migration outlasts the load by 40 s, if a fault was that recent | Those have no time limit |

## Leads

Not tried:

- Servers under a memory cgroup. The machine's only memory hierarchy belongs to the test's host environment, so no group was created in it. The checker still compares the resident size with 1.2 times the budget.
- etcd 3.5 and later, which neither Debian 12 nor conda-forge offered; a versioned bucket; S3 servers other than MinIO.
- The libraries beyond the recorded calls of the Python and the asynchronous C++ client.

Seen or read:

- Twice, an FSM read at an old LSN timed out among faults, and its last refusal said that the shard had replayed to a *higher* LSN and "did not reach" the read's.
  `ShardReplica::has_replayed` is also false while the pointer's map version is above the known one, and the message reads the position after a further wait. The cause was not established.
- `move_to_larger_caches` compares only the files of the manifest. It does not ask whether the target reaches etcd, or can replay the unflushed log without the object store.
- If the last archive object of an idle database is lost after the journals have recycled, `archive_up_to_lsn` fails, and retention waits for the next append.
- Each recovery extends a long lease, but `find_last_recorded_time` subtracts only one extension. After several recoveries, a wall clock that is ahead could advance the cluster's time by the others.
