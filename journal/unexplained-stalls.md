# Stalls that were seen once

Models saw each of these in runs before or just after 0.2.0. None has a known cause or a test.
**The last column is inference** from the symptoms and the later fixes; nothing confirms it.

| Observation | Tried | Later fixes that could explain it |
|---|---|---|
| [A hot shard refused reads](promise-check.md) for the first 30 s of a run, before any fault | It did not recur in the next run. [Simulated overloads](bugs/bug-excess-appends-fail-reads.md) fail no read | A hot shard gets its warm replica after 3 s, whose [copies of layers filled the link](bugs/bug-layer-copies-starve-reads.md), although that build had a pause between them. Or the [feedback of cache misses](bugs/bug-unbounded-cache-misses.md) after the preload |
| [Retention stalled](steady-state.md) on saturated servers, and 31,000 reads failed | Flat on an idle machine | Retention needs FSM images, and the run preceded [their redesign](fsm-entries.md). [Their lookups collapsed under overload](bugs/bug-slow-recovery-after-overload.md) even after it |
| [Two tests stalled for 100 s](corruption-repair.md) at their first `scrub` | Not seen in 30 runs and 120 clusters | None fits well. [A cluster that took another's ports](bugs/bug-new-cluster-takes-killed-clusters-ports.md) is conceivable on a shared machine |
| [A log fell to 1 MB/s](outages.md) for 10 s, and [commits took 5 to 11 s](log-delegation.md) on VMs | A full link in the simulator gave chains of elections, and commits of up to 3.4 s | On VMs, [that bug](bugs/bug-full-link-causes-elections.md). The first run used loopback at a load average of 100, so it cannot have that cause |
| [Two shard servers stopped answering](automatic-split.md) pings and `/metrics` in a preload | Not seen since 9bdc2ae | None identified |
| [5 of 33 hand-overs at SIGTERM timed out](promise-check.md) | Nothing | [A candidate that could not win](bugs/bug-stalled-election-is-never-replaced.md) was never replaced, or the successor's link was full |

## Attempts to reproduce them

A model tried these and four other symptoms after 0.3.0, on real processes at load averages of 220 to 380 on 32 cores. Each run had three shard servers of one worker, and 60 s of `bench` with 20 reads/s of VM and FSM pages.
The small load is 32 MiB with 1 MB/s of log and 200 reads/s. The large one is 384 MiB on servers of 128 MiB with direct I/O, 4 MB/s and 1,000 reads/s. Both are lighter than the original runs, so they refute nothing.

| Symptom | Attempt | Result |
|---|---|---|
| Hand-overs time out | Three runs of the small load, with SIGTERM for each server in turn | None of 35 failed |
| A first `scrub` stalls | One after each run | The longest took 7 s |
| [FSM reads time out](build-pacing.md#independent-test) during moves and restarts | Three runs of the large load, with a split, a kill, a planned restart and three moves | No read failed; the longest took 4.1 s |
| [An FSM read takes 6.5 s](promise-check.md#after-the-last-fix-of-021) after the loss of all caches | The small load, with three such losses | The longest took 3.1 s, like other reads |
| [Concurrent faults](independent-tests.md) take a server to 1.4 times its budget | Two runs of the large load, each twice with a kill, a lost cache, a paused log server and a split at once | Peaks of 0.95 and 1.11. **136 and 340 reads failed,** and those that the reports name are timeouts of FSM reads. After [the fix of FSM images](bugs/bug-queued-reads-exhaust-memory.md#fsm-images-that-never-caught-up), two runs at a load average of 240 instead of 370 failed none, and peaked at 0.98 and 1.11 |
| [A rolling upgrade](promise-check.md#runs) delays reads by 11 s | Two upgrades from 0.3.0 under the small load | No read failed; the longest took 1.9 s |
