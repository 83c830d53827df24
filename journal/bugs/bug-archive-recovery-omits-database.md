# `--from-archive` omitted a database, and exited with 0

Found by an independent test of backup and recovery, by a model.

## How it showed

A running store was listed and then transferred. A busy database got its next backup between the two, so the copy had none. The report listed only the idle database.

## Cause

The recovery took its IDs from `metadata/databases/` and from the journals. It never listed `databases/`.

## Fix

It lists `databases/`. An ID without a backup and without a log is replayed if `--adopt` names it and its archive starts with an empty log, whose first map gives the shards.
Any other is listed as omitted, which gives exit status 1 with `--from-archive`, and the other databases serve. A damaged backup is treated alike, where it used to stop the whole recovery.

A successor now gets its backup from the recovery. Otherwise a second loss just after the first would report it as omitted.

## A regression of the first fix

The first fix replayed such a database without `--adopt`, as `recovered-ID`. An independent test of that fix, by a model, restored the missing backup and an archive object after the exit status 1, and began again.
The first run had stored an empty backup in its generation, so the second ignored and removed the real one, and exited with 0 without the later commits.
Only `--adopt` now takes that step. Replaying only archives without a gap was rejected: a missing last object leaves no gap, and the name and the leases would still be lost.

The same test found that an interrupted run with `--adopt` could not be repeated, because the adopted database had become `NAME-lost-ID`. That name is now accepted.

## Rejected

| Option | Why not |
|---|---|
| A backup under a constant name | The copy would get a backup from the time of the transfer, which names layers that the listing lacks |
| The name from the copy of the record | That copy is not stored at a rename, so the name could belong to another database |
| A record for each omitted database | Its empty backup in the new generation would hide the real one when the operator restores it |

## Tests

`tests/faults/test_recovery_outcomes.py`, `test_repeated_recovery.py`, and the seeded `tests/faults/test_recovery_from_running_copy.py`.

## Cost

Two listings of all objects in each recovery, held in memory. A database whose backup is lost for good takes a second recovery, with `--adopt`.
