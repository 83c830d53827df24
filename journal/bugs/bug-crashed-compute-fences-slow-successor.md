# A fenced compute whose server crashes fences a slow successor

**Found by** an independent test of the compute's restarts and replicas, by a model.

**Symptom.** The successor's round trip to the log takes 2 s, and the predecessor's postmaster is killed just after the successor has opened its
writer. The predecessor starts a new server and commits, and the successor exits with `fenced`. Nothing is lost.

**Cause.** `reopen_writer` in `src/compute/writer_lease.cc` takes a later epoch without an append within 1 s for an attempt of its own whose response
was lost.

**Proposed fix.** Send a random ID of the compute with `OpenWriter`, keep it in the log's state, and replace only an epoch with that ID.

**Test.** `test_replacement_of_a_crashed_server_does_not_fence_a_successor_before_its_first_append` in `tests/compute/test_failed_successors.py` is
expected to fail. A library writer that does not append represents the successor.

**Open.** No fix has been attempted.
