# A restart reset the deadline of the archive

Found by an independent test of the log, by a model. Partly fixed.

## How it showed

After a rolling restart at 170 s, a slow log's only record was not archived at 310 s. The promise is 5 minutes.

## Cause

The age of a tail is kept in memory, and starts at 0 in each process, and in each new member.

## Fix

A leader archives the records of earlier epochs at its next sweep, within 5 s. A restart of the leader always starts an epoch. Storing
commit times was rejected: it needs a new format and clocks that agree. `log_archive_lag_seconds` still counts from the server's start,
which shows only while uploads fail.

## Tests

`LogProgressTest.RestartsDoNotPostponeArchiving`, in simulated time.

## Cost

Each change of leader costs one small object if the log has unarchived records.

## Still open

While uploads fail, a restart takes a follower's `log_archive_lag_seconds` from over 12 s to 5 s. The manual says so, but the
gauge then understates the age of the unarchived records. `tests/faults/test_state_after_faults.py` has the expected failure.
