# A shard server's failover takes all log servers above their memory budgets

Found by an independent test of the core, by a model. **Open.**

**Symptom.** A shard server with unflushed tails of 4 MB in 400 databases was killed, and one page of each was read concurrently. Each of three log servers
with 128 MiB peaked at 1.6 to 1.9 times its budget, and at 0.8 with sequential reads. All pages were right. The advised memory cap would end all three together.

**Cause.** By reading: each cursor in `src/router/catch_up_cursors.cc` holds the entries of its step, their batches and the next step, also while its channel
is congested. A step has up to 1/128 of the budget, and nothing limits the number of cursors. Reads bypass `kMaxConcurrentReplayCount` of the shard server.

**Proposed fix.** A byte semaphore for each worker, which a cursor holds from `start_read` until `finish_part`. No read-ahead without a free permit, or on a
congested channel.

**Test.** None. The case needs a shard server of 8 GiB and 1.6 GB of WAL in each journal, and its peak depends on how many reads overlap, so it is not
deterministic on a loaded machine.
