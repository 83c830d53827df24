# A slot whose creation outlasts the retention window cannot be read

**Found by** a test of bugs that other projects have reported, by a model.

**Symptom.** The creation of a logical slot waits for one transaction, and then for a second one that outlasts the window. It succeeds, but the first
read fails with `Input/output error`, because the log starts after the slot's restart LSN.

**Cause.** A slot is ephemeral until its creation ends. `collect_slot_files` in `src/compute/saved_files.cc` omits such a slot, so no lease covers it,
and `SavedFiles` then accepts the released restart LSN.

**Fix.** After each sync of `pg_replslot`, `DataDirectory` reads the state of every slot, whatever its persistency, and the compute leases the lowest
restart LSN. That includes temporary slots, also on a replica. The lease was at the start of the slot's segment, where it was refused like
[that of `wal serve`](bug-wal-serve-gets-no-lease.md); it is now at the restart LSN.

**Test.** `test_slot_has_a_lease_during_its_creation` and `test_temporary_slot_has_a_lease` in `tests/compute/test_compute_leases.py`. They check the
lease. The loss itself takes minutes and depends on timing: it showed in three runs, and not in three later ones.

**Cost.** A temporary slot holds retention back, as it holds WAL in PostgreSQL. Each change of a slot reads all state files from the cache twice.
