# A follower that is refused after a retry leaves its slot

**Found by** an independent test of the [fix for a refused follower's slot](bug-refused-follower-leaves-slot.md), by a model.

**Symptom.** `wal follow` waits over 5 s for a standby whose WAL ends within the backup. The standby is promoted, and the command exits with `diverged history`.
The slot that the command created stays, and retains the new primary's WAL without limit.

**Cause.** `is_slot_created` in `WalReceiver::open` covered one attempt, not the command.

**Fix.** The follower keeps the server's endpoint and the restart LSN of a slot that it has created, until an attempt passes the check. A refused attempt drops the slot if both match.

**Cost.** None.

**Test.** `tests/oracle/test_slot_of_other_host.py`.
