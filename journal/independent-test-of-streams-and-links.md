# Independent test of delegated streams, shared connections, zones and small appends

A model that had written none of the code ran this test, on real processes. It covers [stream-loop.md](stream-loop.md), [one-stream-per-server.md](one-stream-per-server.md), [fixed-delegation.md](fixed-delegation.md),
[link-priority.md](link-priority.md), [writer-zone.md](writer-zone.md) and [small-appends.md](small-appends.md). Up to three clusters shared four cores of an overloaded machine, so the times below are upper bounds from single runs.

**No acknowledged append was lost, no answer was wrong, and no process crashed.** One regression is open: [a diverted copy waits for the object store](bugs/bug-diverted-copy-waits-for-store.md).

## Reaching the code

Delegation, LZ4 streams and shared connections start only on a limited link, and the meter ignores 127.0.0.0/8. So no test of real processes reached them, and none used `stream-threads`.
The hook `force.log.limited_link` now gives every log with appends its delegates. `tests/faults/test_delegated_streams.py` uses it, with and without the thread.
It checks outcomes, not each mechanism: it still passed when `StreamMerger` did not close its channel after a failure of the shared connection, probably because the channel's own probes then time out.
The meter does not ignore `[::1]`, which allowed one run of the shipped program without the hook.

## What held

`check_cluster` judged the history unless a row names another oracle, and `verify` compared every page at the end.

| Case | Result |
|---|---|
| Resets and stalls of single connections between a shard server and its source, the shared one or a worker's; a paused worker thread | No failed call. A stall of the busiest connection for 7 s delayed a read by 3.1 s, which matches the receiver's probe timeout |
| With `stream-threads`: a killed or paused delegate, and a paused stream or worker thread of a log server | No failed call; the slowest read took 1.3 s |
| Appends of up to 6 MB, whose frames alternate between the two connections, with 35 splits, 10 merges, migrations and killed log servers | No failed call. Reads took up to 8.9 s while three clusters ran. Alone, they took 4.9 s, and 5.2 s without the hook and the thread |
| `bench` at 14 MB/s with a split, while the receiver thread, a shard worker and each stream thread were paused for 1 to 7 s | 15 overruns of the stream loop; none of 56,000 reads failed or was wrong. Peak memory was under half of the budgets |
| The real meter, on a link limited to 100 Mbit/s for 17 s | Delegation started within 3 s, outlasted the limit, and ended during 34 s without appends: two changes in all |
| From 0.4.0 in a random order of nodes, with paused leaders, a rollback of two nodes, and the activation, during 17 splits | No failed call; the slowest read took 1.3 s. Shared connections started only after the activation. `scrub` found nothing |
| SIGKILL, SIGSTOP or SIGTERM for the leader 0 to 30 ms after an acknowledgement, then a read at that LSN by another client, 37 times; the oracle is the WAL's generator | At most 0.31 s; 0.4.0 took at most 0.29 s in nine trials |
| Six logs of small appends, about four for each journal frame; all log servers killed at once, three times; deletions of databases with live streams | No failed call; likewise with the hook and `stream-threads` |
| Killed and paused leaders, a killed follower and resets, during 27 splits with delegates | No failed call; the slowest read took 1 s |
| Writers that changed their zone every 3 to 12 s for 100 s | One election. Invalid zones gave `writer_zone_refused`, and an unknown zone had no effect |
| A reader with `PAGESTORE_ZONE`, warm replicas, replies limited to 25 Mbit/s, and a paused replica in its zone | 3,757 compressed pages, and no failed call. 349 of them preceded the limit, so a lack of CPU also counts as a full link |

## Changed tests, as a second reader

| Test | Verdict |
|---|---|
| The two `FailoverTest`s of limited links, `EarlyFrameFaultTest`, `log_fault_test.cc` | As strict. They only lower the new rate threshold of delegation, and the last has one more case |
| `ReadCapacityTest`'s links | As strict. Larger random rows keep the links full despite compression |
| `LeaderAsksForCompressionWhileBytesKeepItsDiskBusy` | It had lost the assertion that a busy disk causes no delegation. That is restored |
| `UnreachableDelegateIsReplacedByOtherFollower` | Weaker, as the design is: it waits 30 s before the fault, allows 2.5 s instead of 1.5, and isolates the secondaries' source instead of the primaries'. A delegate that fails within 30 s of its appointment keeps its role, and shards avoid it |
| The rest of `log_delegation_test.cc` | As strict, for the new rule |
| `PrefetchLeavesMostOfASlowLinkIdle` | Its replacements are weaker. It limited a copy to a quarter of a link's time. They bound neither that share nor the latency of reads during a copy, only their failures |
| `FullLinkTest` | Both bounds detect the loss of their mechanism, but little else. The primary's share of a copy may be 0.6 (first 0.15; measured 0.46, and over 0.9 on a spare link). The p99 may be 100 ms (measured 33, and 195 with the known defect) |

## Not tried

Sanitizers on the new threads, power loss with shared journal frames, separate machines, rates above 14 MB/s, computes as clients, and a client library of 0.4.0.
