# A restart reset the deadline of the archive

Found by an independent test of the log, by a model.

## How it showed

After a rolling restart at 170 s, a slow log's only record was not archived at 310 s. The promise is 5 minutes.

## Cause

The age of a tail is kept in memory, and starts at 0 in each process, and in each new member.

## Fix

A leader archives the records of earlier epochs at its next sweep, within 5 s. A restart of the leader always starts an epoch. Storing
commit times was rejected: it needs a new format and clocks that agree.

## Tests

`LogProgressTest.RestartsDoNotPostponeArchiving`, in simulated time.

## Cost

Each change of leader costs one small object if the log has unarchived records.

## The gauge

While uploads failed, a restart took a follower's `log_archive_lag_seconds` from over 12 s to 5 s, which could silence an alert.

The gauge is a maximum, so a worker now stores only its oldest tail, in the file `oldest-tail`: the database, a commit index and the wall time.
After a start that time applies until the index is archived. It uses one machine's clock, and the deadline of the archive does not depend on it.
The ages of the worker's other tails still count from the start, which shows if only the oldest can be archived.

The test is in `tests/faults/test_state_after_faults.py`. The cost is at most one small durable write in 5 s, and none for tails that are archived within a sweep.
