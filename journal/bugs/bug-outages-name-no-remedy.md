# Three waits for an operator did not name the operator's step

Found by a check of health, alerts and errors on real processes, by a model. The waits themselves are the price of right answers.

| State | What was reported |
|---|---|
| [A log waits for its third server](bug-restarted-leader-needs-third-replica.md) | Only warnings among the alerts. Health said `recovering_log_count=1`, and the writer `no answer from ADDRESS` |
| [A log has no majority](bug-reads-need-log-majority.md) | The alert said only that commits stop. The read's error named the cause |
| [A shard server fails without etcd or a controller](bug-control-plane-outage-blocks-calls.md) | The alerts named the step. The reader got only `Connection refused` |

**Fix.** `PagestoreNodeNotReadyWithLogServerDown` and `PagestoreReadLeasesMissing` are critical alerts, and those messages name the step.

**Tests.** `deploy/alerts_test.yml`, and `test_errors_name_the_step_that_ends_the_wait`.
