# An unacknowledged deletion can revive a stale copy of the log

**Found by** one of 1,000 simulated runs, and traced in [an independent test](../independent-test-of-archived-tails.md), by a model. Open. Release 0.4.0 has it too.

**Symptom.** Log server C is down, and A and B commit further entries. `database delete` stops the log, but an outage of the object store keeps the deletion from the backup, so the command fails.
Over a minute later etcd is lost, and so is B's disk.

| The archive | `metadata recover` |
|---|---|
| Ends within C's copy | Succeeds without a warning. The database is valid, and its commit LSN is that of C: it lacks acknowledged commits |
| Has later entries | Fails for the whole cluster with `one of its log disks is lost`. Its advice is to restore disks or to use `--from-archive`; `--abandon` ends it |

**Cause.** A journal's record of a deletion makes its replica incomplete, so that it cannot vote. But the erasure of the deleted log releases that record with its segment.
A then looks like a voter that has never received an entry (`has_lagging_voter`), which implies that C has every commit.
By the code, B's disk need not be lost: it is enough that B still has its record while A has erased its own. That is probably the simulated case, and it was not run on real processes.

**Options.** None was built.

| Option | Result |
|---|---|
| Store the deletion in the backup before the log stops | Also ends [the other manual steps](bug-unacknowledged-changes-need-operator-after-recovery.md) after such a deletion. The log must stay closed to writers during an outage of the store |
| Copy the record of the deletion forward until the controller has purged the database | A small record for each pending deletion, and a message that ends it |
| Never count an empty voter | A log whose third member was down since its creation would stop after the loss of one disk |

**Tests.** `tests/faults/test_recovery_with_stale_copy_of_deleted_log.py` has an expected failure for each row of the first table.
The simulator's operator repeats the recovery with `--abandon`, for that error and an unacknowledged deletion only. The simulator does not check the commits of such a database.
