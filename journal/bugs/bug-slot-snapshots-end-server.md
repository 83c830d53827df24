# Each read of a slot ends the server once the slots' snapshots exceed 1 MiB

**Found by** an independent test of the compute, by a model.

**Symptom.** After 30,000 subtransactions that change a catalog with 10 logical slots, or 270,000 with one, a read of a slot causes `server_replaced`
with `the files have size=...; the limit is 1048576`. Each later read of that slot does so again.

**Cause.** `collect_slot_files` in `src/compute/saved_files.cc` adds the snapshot at each slot's `restart_lsn` without a limit, and once for each slot
even if it is the same file. The log refuses the save, which `DataDirectory::save_files` treats as a loss. The successor has the earlier
`restart_lsn`, and reaches the same snapshot.

**Fix.** `select_slot_files` in `src/compute/slot_files.cc` saves each snapshot once, and within 340 KiB for all slots. A slot whose snapshot does not
fit is saved with its new confirmed position and catalog horizon, but with an earlier restart LSN and that LSN's snapshot: its own, or that of a slot
which has confirmed no more. A decoder only skips more WAL from there, and reads no catalog for it. The log keeps that WAL.

If there is no such point, the slot may use the rest of the 1 MiB. Beyond that it is saved as invalidated until it has advanced, with the warning
`slot_saved_as_invalid`. That takes a new slot at a snapshot of over about 90,000 transactions with settings and mappings at their limits, or else 250,000.

**Siblings.** The state files had no limit, so about 4,000 slots would have ended the server: the creation of a persistent slot beside 1,000 others
is now refused. The empty files that refused writes of mappings leave are no longer saved.

| Rejected | Why |
|---|---|
| Keep the slot's whole previous state | PostgreSQL lets vacuum remove catalog rows once the save has succeeded, and the older confirmed position needs them |
| Refuse the write of the state | `pg_logical_slot_get_changes` would fail after it has consumed the changes |
| Compress the snapshots | It only moves the limit, and a compute of 0.3.0 could not read them |

**Test.** `tests/compute/test_slot_snapshots.py` and `src/compute/slot_files_test.cc`. The first version of the former used
`pg_replication_slot_advance`, which did not show the bug.

**Cost.** While the snapshots do not fit, the log retains WAL from the earlier restart LSN, and a successor decodes it again.
