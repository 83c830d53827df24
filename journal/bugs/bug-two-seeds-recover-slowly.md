# Two simulated clusters do not settle in time after their faults

Found by seeds 7,000,000 to 7,019,999 at commit 4688ec2c, with the overloads' small chain step restored. The other 19,998 passed. **Open,** and traced only in part. No fix was attempted.

| Seed | Failure | What its log shows |
|---|---|---|
| 7005963 | 60 s after the last fault, the check of the placement finds a staged shard | An automatic rejoin is still aborted with `the new replicas have not caught up in 0 s`, and its repetitions fail retention's collection. That run's catch-up timeout is below 1 s. Whether the replicas would catch up with a longer one is unknown |
| 7011363 | Reading every key after the faults succeeds, but takes 5.58 s | Not traced |

Neither run reports a wrong or lost answer, but both end at that check.

**Tests.** `simulated_open_seed.7005963` and `simulated_open_seed.7011363` expect these failures. A change of any server shifts their traces, so a pass does not show a fix.
