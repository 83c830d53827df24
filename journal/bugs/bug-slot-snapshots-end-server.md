# Each read of a slot ends the server once the slots' snapshots exceed 1 MiB

**Found by** an independent test of the compute, by a model.

**Symptom.** After 30,000 subtransactions that change a catalog with 10 logical slots, or 270,000 with one, a read of a slot causes `server_replaced`
with `the files have size=...; the limit is 1048576`. Each later read of that slot does so again.

**Cause.** `collect_slot_files` in `src/compute/saved_files.cc` adds the snapshot at each slot's `restart_lsn` without a limit, and once for each slot
even if it is the same file. The log refuses the save, which `DataDirectory::save_files` treats as a loss. The successor has the earlier
`restart_lsn`, and reaches the same snapshot.

**Proposed fix.** Save each snapshot once. If the files are still too large, keep the slot's previous saved state, or store snapshots outside the
log's state.

**Siblings.** Not run: a long transaction beside many transactions with temporary tables; mappings and settings near their limits, which leave 384 KiB
for snapshots.

**Test.** `test_slots_with_large_snapshots_do_not_end_the_server` in `tests/compute/test_slot_snapshots.py` is expected to fail. Its first version
used `pg_replication_slot_advance`, which did not show the bug.

**Open.** No fix has been attempted.
