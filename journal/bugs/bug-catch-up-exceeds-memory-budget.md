# A shard server's failover takes all log servers above their memory budgets

Found by an independent test of the core, by a model. Fixed.

**Symptom.** A shard server with unflushed tails of 4 MB in 400 databases was killed, and one page of each was read concurrently. Each of three log servers
with 128 MiB peaked at 1.6 to 1.9 times its budget, and at 0.8 with sequential reads. All pages were right. The advised memory cap would end all three together.

**Cause.** By reading: each cursor in `src/router/catch_up_cursors.cc` holds the entries of its step, their batches and the next step, also while its channel
is congested. A step has up to 1/128 of the budget, and nothing limits the number of cursors. Reads bypass `kMaxConcurrentReplayCount` of the shard server.

All cursors also checked their channel for congestion before their reads, so each could then queue a step on it.

**Fix.** A cursor holds a permit for the stored bytes of its step from the read until its frames are queued, and checks for congestion once it has the permit.
Recent entries, older ones and the archive have a 32nd of the budget each, so a serving shard waits neither for thousands of cold ones nor for an outage of the
object store. A read-ahead takes only spare bytes, and a cursor with a large entry gives it up after 100 ms of congestion. So a stalled channel blocks no other.

| Option | Why not |
|---|---|
| Smaller steps for more cursors | A step has at least one entry, of up to 16 MiB |
| Keep the permits of the disk reads until the frames are queued | A cursor would learn of congestion only after its read, and repeat that at each drain |

**Test.** `test_catch_up_of_many_databases_fits_the_budget` in `tests/faults/test_memory_of_log_readers.py` subscribes to 60 logs on a stalled and a healthy
connection. It peaked at 1.76 times the budget without the fix. A first version, which restarted a real shard server with 150 databases, passed without the
fix, probably because its subscriptions did not overlap enough. The case with 400 databases was not repeated.

**Cost and limits.** Concurrent catch-ups on a small budget lose their read-ahead. The permit counts compressed bytes, and assumes 1 MiB for an archived entry.
