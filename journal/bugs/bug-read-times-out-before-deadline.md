# Reads end with `timeout` before their deadline

Found by the [independent promise check](../promise-check.md), by a model, as its defects 12 and 13. The fixes are from unreleased work after 0.2.0.

| How it showed | Cause | Fix |
|---|---|---|
| A read of an uncached layer failed after 10 s of a 13 s outage of the object store, although its deadline was 30 s. So did `list_forks` | A client takes `timeout` for an LSN that is not replayed, and does not retry. The server passed on the store's timeout | Every timeout inside a read becomes `unavailable` |
| An FSM read failed after 5 s while the shard of its heap pages was slow | The same, for the nested request. An earlier fix had covered pages, but not sizes | The same conversion, now in one place for all reads |
| A read of a future LSN at a replica in its first catch-up took 9.2 s instead of 5 | The replica could not tell whether the log has the LSN, and answered `unavailable` | After a quarter of the wait it asks the leader. Asking at the end failed, because the answer queues behind up to 8 MiB of the stream |
| After an outage of 20 s, 350 of the oldest reads expired while newer ones were answered | A read that had tried a starting server went to the end of the blocked reads | They are ordered by deadline |
| The Python client reported a shard server's "lacks the role" in place of a silent controller | Both errors had one rank | That error ranks last |

The first version of the conversion covered only reads of keys. The next promise check found `list_forks`.

Refusing a *committed* LSN after 5 s of a first catch-up would be the literal rule. It would fail every read that waits for a restart with a longer
catch-up, so such a replica counts as not yet in service.

## Cost

A read that cannot succeed fails at its deadline, not after 5 or 10 s.

## Tests

`SlowShardTest`, `UncachedReadTest` and `tests/clients/test_deadlines.py`. The order of blocked reads has no test.
