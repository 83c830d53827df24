# A retried follower leaves its slot if the backup has a manifest

**Found by** an independent test of the [fix for a retried follower's slot](bug-retried-follower-leaves-slot.md), by a model.

**Symptom.** `wal follow` waits for a standby whose WAL ends within the backup. The standby is promoted, and the command exits with `diverged history`.
The slot that it has created stays, and retains the new primary's WAL without limit.

**Cause.** A manifest states the backup's end, so `check_source` refuses the server by its timeline history. `WalReceiver::open` then returns before it drops the slot.

**Fix.** After that refusal, it drops the slot of its earlier attempt over the same connection, if the endpoint and the restart LSN are unchanged.

**Cost.** Two commands before the exit.

**Test.** `tests/oracle/test_slot_after_refused_history.py`.
