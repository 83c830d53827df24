# Stalls that were seen once

Models saw each of these in runs before or just after 0.2.0. None has a known cause or a test. No new attempt was made to reproduce them on real processes.
**The last column is inference** from the symptoms and the later fixes; nothing confirms it.

| Observation | Tried | Later fixes that could explain it |
|---|---|---|
| [A hot shard refused reads](promise-check.md) for the first 30 s of a run, before any fault | It did not recur in the next run. [Simulated overloads](bugs/bug-excess-appends-fail-reads.md) fail no read | A hot shard gets its warm replica after 3 s, whose [copies of layers filled the link](bugs/bug-layer-copies-starve-reads.md), although that build had a pause between them. Or the [feedback of cache misses](bugs/bug-unbounded-cache-misses.md) after the preload |
| [Retention stalled](steady-state.md) on saturated servers, and 31,000 reads failed | Flat on an idle machine | Retention needs FSM images, and the run preceded [their redesign](fsm-entries.md). [Their lookups collapsed under overload](bugs/bug-slow-recovery-after-overload.md) even after it |
| [Two tests stalled for 100 s](corruption-repair.md) at their first `scrub` | Not seen in 30 runs and 120 clusters | None fits well. [A cluster that took another's ports](bugs/bug-new-cluster-takes-killed-clusters-ports.md) is conceivable on a shared machine |
| [A log fell to 1 MB/s](outages.md) for 10 s, and [commits took 5 to 11 s](log-delegation.md) on VMs | A full link in the simulator gave chains of elections, and commits of up to 3.4 s | On VMs, [that bug](bugs/bug-full-link-causes-elections.md). The first run used loopback at a load average of 100, so it cannot have that cause |
| [Two shard servers stopped answering](automatic-split.md) pings and `/metrics` in a preload | Not seen since 9bdc2ae | None identified |
| [5 of 33 hand-overs at SIGTERM timed out](promise-check.md) | Nothing | [A candidate that could not win](bugs/bug-stalled-election-is-never-replaced.md) was never replaced, or the successor's link was full |
