# A fenced compute whose server crashes fences a slow successor

**Found by** an independent test of the compute's restarts and replicas, by a model.

**Symptom.** The successor's round trip to the log takes 2 s, and the predecessor's postmaster is killed just after the successor has opened its
writer. The predecessor starts a new server and commits, and the successor exits with `fenced`. Nothing is lost.

**Cause.** `reopen_writer` in `src/compute/writer_lease.cc` takes a later epoch without an append within 1 s for an attempt of its own whose response
was lost.

**Fix, in part.** `Database::open_writer` records whether a request has gone without its response, and for which epoch. `reopen_writer` replaces a
later epoch only if such a request of its own can have opened it, and is otherwise fenced.

**Test.** `test_replacement_of_a_crashed_server_does_not_fence_a_successor_before_its_first_append` in `tests/compute/test_failed_successors.py`. A
library writer that does not append represents the successor.

**Cost.** None.

## Still open

If a request of the predecessor also fails at that moment, as in a failover of the log, it can still fence a successor that has not appended
within 1 s. A complete fix sends a random ID with `OpenWriter` and keeps it in the log's state, which is a change of format. It has not been built.

The test's case with `has_log_failover` is expected to fail. A hook holds the replacement's first request in the leader, which is then killed.
