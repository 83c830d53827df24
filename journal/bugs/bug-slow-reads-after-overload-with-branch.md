# Reads stay slow after an overload, beside a branch (open)

At 4067d703, `simulate_cluster --first-seed 535 --seed-count 1` fails: after the overload, reading every key of the parent takes 11,196 ms. Every answer is right. The run has two shard servers that stay 16 times slower
than normal, a branch with 18 shards, most of them with a warm replica, and one recovery of the metadata. It takes 30 CPU-seconds, where the mean seed takes 0.5.

The cause is not traced. The seed passes at 6d1a0153, which changes the queue of misses and the chain budget, but that can be a shifted trace and not a fix. A guess: the warm replicas that the overload has added
keep the servers saturated, since placement reserves no capacity for them.

## A second seed

Seed 151 failed in the same way, without a branch, once replies carried the route's version: 11,135 ms. In 10 s after the overload, the shard servers received 3,434 reads of pages, 22 requests for a route,
and 21,407 `ReadCachedRange` requests, of which nearly all failed. Each missing block was asked of up to three peers whose caches were as small and as busy.

`ReplicaPeers` now asks a peer only once in 20 ms after 32 consecutive misses, until it has a hit. That alone shifts the seed's trace before the overload, which proves nothing. So the limit was switched on at seven
points during and after the overload. The requests in 3 s fell from 8,905 to between 2,355 and 4,130. Four of the runs passed, and three took 8.9 to 9.8 s. Those requests are thus one cause and not the only one, and the bug stays open.

Seed 511 failed that check too, after 16 s, when [the reconciler](../reconciler.md) was combined with early frames; 700 seeds had passed without those. Its `catch_up_timeout` is under 1 s, so most of its migrations were
abandoned and repeated on the slow servers. No warm replica moved for capacity.

## Cause of seed 511

Log statements that leave the trace's hash unchanged show a lock convoy at `acquire_replay_lock` in `VersionReader`. Four keys had 4,973 waits for their locks, with a mean of 3.4 s and a maximum of 15.4 s.
The server was not saturated: it answered every ping within 1 ms. So the guesses about placement and CPU time do not explain this seed, and neither does `FsmReadLimiter`, whose queue held at most 66 requests.

By the code, a waiter gains from the previous holder only if the page cache then has a newer base at or below its LSN. With a small cache, or with retried reads at old LSNs, each waiter gathers its whole chain in turn,
and new reads queue behind them. The waiters have passed `AdmissionQueue` already. No fix has landed. Seed 986 fails the same check at a4a777bc.

Releasing the lock after a wait that yields no base was tried and rejected. Seed 511 still timed out after 16 s, and seed 986 took 8.9 s instead of 12.4 s. The reads probably queue for the four permits of `ChainBudget` then.

## Two causes of the convoy

A trace of each locked read showed both.

| Seed | Cause | Change |
|---|---|---|
| 986, 12.4 s | Waiters at scattered old LSNs took the lock in the order of arrival, so few could use the previous result. Each gathered 100 to 300 pieces | The lock is granted in sweeps of ascending LSN |
| 951, 5.3 s with that change | A waiter whose cached base already had its LSN still read a block of the layer around that LSN, for 5 to 40 ms under the lock | An empty range of LSNs reads no layer |

Both changes shift the traces, so their own gains are not measured, and the bug stays listed.
