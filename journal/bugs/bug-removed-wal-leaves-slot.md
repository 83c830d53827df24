# A follower leaves its new slot on a server that lacks the log's next WAL

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `wal follow` exits with `requested WAL segment ... has already been removed`. The slot that it has just created stays, and retains
that server's WAL without limit. The error does not mention it. This happens if the source has recycled the segment, and if the follower is
pointed at a server that `restore` has written from the end of the log.

**Cause.** `WalReceiver::open` in `src/wal_source/wal_receiver.cc` dropped a new slot only if the check of the history or of the base backup failed.
It cleared `created_slot` before it started the stream, and the server reports the missing segment only in the stream.

**Fix.** A slot counts as new until the stream returns its first record. A permanent error of the source before that drops it over the same connection.
Any other failure that ends the command, such as the startup timeout, drops it over a new connection, if the endpoint and the restart LSN still match.
The slot stays after a stop signal, and if the follower is fenced, because the next follower needs it.

**Test.** `tests/oracle/test_slot_after_removed_wal.py`. Its control, a server restored to an earlier LSN, is refused without a slot.
