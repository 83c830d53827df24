# The only writer was fenced by its own abandoned request

**Found by** two independent tests, of the clients and of the log, by models.

**Symptom.** After 1 to 4 s of packet loss during `open_writer`, some appends succeeded, and then the writer got the final error `kFenced`.

**Cause.** The client closed the silent connection and repeated `OpenWriter` on a new one. Its kernel still delivered the first
request later, and each copy raised the epoch.

**Options.** An abortive close stops the kernel's retransmission, but not a copy in a proxy or in a paused server's buffer. A token
in the log would recognize a repetition, but changes the entry format, and a dead writer's late request would still fence its successor.

**Fix.** `ReplaceWriter` is a compare-and-set on the writer epoch. A refusal returns the present epoch, with which the client
tries again. The leader reports only a committed epoch: an uncommitted one can be issued a second time after an election.
`OpenWriter` remains in protocol version 3, so programs with a released library keep the fault until they are rebuilt.

**Tests.** `tests/clients/test_late_open_writer.py` holds back exactly the first connection, in both libraries.

**Cost.** A second round trip for each opening of a writer but the first.
