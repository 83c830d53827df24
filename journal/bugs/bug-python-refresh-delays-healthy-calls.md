# A timed-out Python read delayed or failed later calls

Found by an independent test of the clients' fixes, by a model. Fixed. It came from the fix in
[bug-python-read-ignores-failover.md](bug-python-read-ignores-failover.md) and was in no release.

## How it showed

Both controllers were paused, and one read beyond the end of the log got `TIMEOUT`. The following appends, over 1 s apart, took
0.5, 0.8, 1.2, 1.7 s and longer. With `retry_seconds=3`, an append to a healthy leader raised `TIMEOUT` and left its writer unusable.

## Cause

If the route refresh after a timeout was incomplete, every later call repeated it before its first attempt, with the call's whole
deadline and a growing timeout for each seed. Successful calls did not end the repetitions.

## Fix

Each failure causes at most one repetition, which gets half of the call's remaining time. Calls that retry that error skip it, since
they refresh before each retry: a read's timeout no longer affects appends. A replaced server causes further timeouts, so the timeout
for a distant seed still grows.

Refreshing only after the next timeout was rejected: a read whose `retry_seconds` is below the wait for its LSN has no time left
then, and would never leave a replaced server. A background refresh would need a thread and a second connection pool.

## Tests

A Python test checked the order and deadlines of the requests. Python now [wraps the C++ client](../c-interface.md), which refreshes in the
background and does not have the cost below: `ClientTest.TimedOutReadDelaysNoLaterCallWhileAllSeedsAreSilent`.

## Cost

While the controllers are silent, the one read after a timeout still waits for them: 0.25 s for each, and up to 2 s after repeated
timeouts. The repetition reaches a distant controller only if connection and request take less than half of `retry_seconds`.
