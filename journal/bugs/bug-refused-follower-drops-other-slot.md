# A refused follower drops the slot of another server

**Found by** an independent test of the [fix for a refused follower's slot](bug-refused-follower-leaves-slot.md), by a model. It is a regression.

**Symptom.** `--source` has `host=A,B`. A is restarting, so the follower connects to B, whose history diverges within the backup. A returns during the check.
The follower drops the slot of A, which retains the WAL that the database needs, and leaves its own on B.

**Cause.** The slot was dropped over a new connection, which need not reach the server on which it was created. `BackupSlot` did the same, after a failed import
and to replace a slot that is ahead of the backup.

**Fix.** The follower drops the slot over the connection of the check. `BackupSlot` reconnects to the host, address and port of its first connection. A proxy can
still lead that to another server, so it also keeps a slot whose restart LSN differs from the one that it has read. Holding the first connection open would be exact, but
would occupy a second WAL sender throughout the import.

**Cost.** If that server is unreachable, the slot stays, with the warning `slot_not_dropped`.

**Test.** `tests/oracle/test_slot_of_other_host.py`.
