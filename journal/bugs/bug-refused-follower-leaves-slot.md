# A refused follower left its new replication slot

**Found by** an independent reading of the follower, by a model.

**Symptom.** `wal follow` refused a server whose history diverges within the base backup. The slot that it had just created stayed, and retained that server's WAL without limit.

**Cause.** The other checks of the source precede the creation of the slot. This one follows it, because the WAL that it reads must be retained for the stream.

**Fix.** If that check fails with `kInvalidWal`, the attempt drops the slot that it has created. A slot that existed before the attempt stays, and so does a new one after a transient failure,
since a later attempt needs its WAL.

**Test.** `tests/oracle/test_slot_of_refused_follower.py`.

**Cost.** None.
