# Polling `database show --times` stopped retention

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** If a monitor called it at least every 20 s, `retention_lsn` never advanced. Repeated `verify` did the same, and by reading so did `restore --time`.

**Cause.** Each call leased the oldest readable LSN for 20 s and did not release it, and the next call extended that lease.

**Fix.** The first attempt of these commands takes no lease of the retention LSN. They already started again if retention passed them, and the
later attempts take the lease. So each such lease follows an advance of retention, and while it lasts no first attempt fails and extends it.

| Rejected option | Reason |
|---|---|
| A holder for each command, and a release at its end | A `read` token may not release a lease, and commands that overlap would still stop retention |
| Start at the retention target | It refuses times that an operator's lease keeps restorable |

**Test.** `tests/restore/test_polled_times.py`, for `database show --times` and `verify`. `restore --time` shares the code of the first.

**Cost.** If retention advances during a `verify` and removes what that still needs, it starts again once. A call still leases the end of the log
for 20 s, and a repeated attempt delays the next advance by as much: under polling on a saturated machine, a window of 2 s acted as one of about 70 s.
