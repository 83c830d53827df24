# FSM reads do not recover after an overload or a failover

Found by the cluster simulator, and by an independent promise check by a model. The fixes are from unreleased work after 0.2.0.

## After an overload

Reading every key 5 s after an overload took 5.1 to 10.8 s in seeds 34,403, 42,619 and 64,767 of 0.2.0. Their index caches are tiny.

Refusing nested requests left 3 of 8 runs slow, and giving them the queue of single reads 1 of 8. A limit on the FSM reads in progress was
expected to be enough, and was not. Logging each request's waits showed three more causes.

| Cause | Fix | Seeds with forced overload; above 5 s; longest |
|---|---|---|
| An FSM read costs most after its turn and on other shards, so no queue refused an excess | 64 FSM requests of a database are in progress on a worker. The client throttles them apart from other reads | 300; 0; 3.9 s |
| The client's backlog kept the admission queues full. A new read was refused, and then waited behind that backlog | Separate queues for reads that have waited 700 ms in their client. The server infers that from the remaining wait for replay | 30; 1; 6.0 s |
| A lookup read all its layers again while it held a slot group's lock: 14 ms each, with hundreds waiting | It reads only new layers | 150; 1; 6.2 s |
| Slots expire after 2 ms, so 390 reads were in progress for 7.6 s each while the queue looked empty | 16 delayed reads are in progress on a saturated loop | 400; 0; 4.8 s |

Each row adds to the previous one, and the last three have the smallest caches. One later seed still took 6.4 s: every layer was new by the time that a lookup got the lock.
After a wait of 50 ms, a lookup now refreshes without the lock. 100,000 seeds of the unreleased work then had no such failure. The margin is small.

## After a failover

On VMs with 1 GiB, a server replayed 3,600 heap pages a second for 70 s, and 9,093 FSM reads failed. A replay left an outline only if its version was above the last flush,
so lookups that lagged by more gained nothing from their replays. Such a replay now also loads the page's newest version, at most once in 20 s.
The first version labelled that outline with the old LSN, so it was discarded, and 23,543 reads failed.

That fix was checked in one run, together with two changes that this code [lacks](../unreleased-work.md#open). It may not suffice alone.

## Cost

While 64 FSM reads of a database wait on one worker for an unavailable shard, its other FSM reads there wait too.

An independent test of this fix, by a model, found two regressions:

- In an outage of the object store, uncached FSM reads held all permits, and cached ones failed with `overloaded`. A page that the page cache has
  now needs no permit (`tests/faults/test_cached_fsm_reads_in_outage.py`). An FSM size, or a page that needs replay from local layers, still waited.
  Lifting the limit during an outage would free those too, but would leave the memory of their chains unbounded. [A later fix](bug-fsm-reads-wait-in-store-outage.md) bounds it.
- A read kept its permit while it waited for its connection's reply bytes, so one slow client stalled the database's other FSM reads for 5 to 10 s.
  It now takes the permit after that wait (`tests/clients/test_slow_client.py`).

## Tests

`SlowShardTest.BlockedFsmReadsAreLimitedAndDelayNoOtherRead`, the two tests of delayed reads in `ReadSchedulerTest`, and
`FsmEntriesTest.ReplaysBelowTheLastFlushLoadOutlinesToo`. The changes to the lock have no test of their own. Any change of the code alters what a seed does, so the three seeds prove little.
