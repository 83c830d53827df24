# A leader of many logs exceeds its memory budget without its followers

Found by an independent test of the core, by a model. Fixed.

**Symptom.** A log server with 256 MiB led 100 logs. Both followers paused for 3 s while each log got an append of 4 MB. The peak was 1.4 to 2.3 times the
budget, and at most 0.9 without the pause. All appends and pages were right.

**Cause.** By reading: `wait_for_capacity` in `src/log/leader_requests.cc` compares `max_uncommitted_bytes`, 1/32 of the budget, with the bytes of one log.
Until the commit, `announced_entries_` in `src/log/replica.cc`, `uncommitted_entries_` in `src/router/database_streams.cc` and the batches of the live cursor
hold each entry. Nothing limits their sum over a worker.

**Fix.** The announced entries of a worker, as leader or follower, take at most 3/64 of its budget. Beyond that, the router gets only an entry's size, for
its backpressure, and routes it at the commit. No append waits for this limit, so stalled logs do not delay healthy ones.

Not tried: each concurrent election fetches `4 * max_batch_bytes`.

**Test.** `test_uncommitted_entries_of_many_logs_fit_the_budget` in `tests/faults/test_memory_of_many_databases.py`, formerly an expected failure.

**Cost.** While stalled logs hold that share, the other logs of the worker have no early frames. An entry that has left the cache by its commit is read from the journal.
