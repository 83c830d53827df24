# Reads stay slow after an overload, beside a branch

Fixed by [a hedge of long chains](#fix). The sections before that are in the order of the attempts.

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

Both changes shift the traces, so their own gains are not measured.

## The remaining cause was the simulator's step size

At 892c3b64, 11 of about 11,000 new seeds failed this check, which is 2% of those with an overload. Release 0.2.1 had failed one seed of 100,000.

To compare changes without shifting a trace, each was switched on only when the overload began, in eight failing seeds. Most rows ran each seed twice, the second time 7 ms later.

| Change | Failed runs |
|---|---|
| None | 10 of 16 |
| A: every read makes its own first attempt, even if the key is locked | 5 of 16 |
| B: no permit of `ChainBudget` | 7 of 16 |
| C: each step is twice as large as the one before | 6 of 16 |
| D: the lock is granted to the newest waiter | 6 of 16 |
| Every second grant goes to the highest LSN | 5 of 16 |
| Every grant goes to the highest LSN | 6 of 16 |
| A and B | 2 of 8 |
| A, B and D | 5 of 16 |
| A, B, and every second grant to the newest waiter | 5 of 16 |
| B, and a waiter proceeds without the lock after 250 ms | 6 of 16; with A, 3 of 16 |
| A, B and C | 1 of 8; with D, 0 of 8 |
| The first attempt takes 1,024 pieces, as it does by default | 1 of 16 |

The guess had been a queueing defect, and no order of the queue helps. The servers lacked capacity. The simulator draws `chain_step_piece_count` from 8 to 128, where the default is 512, so that short chains cover the code of steps.
Each step is one round of device reads, and that duration is not scaled: one read of 105 pieces made 104 block reads in 1.8 s. Commit 2fc59be2 then tied the first attempt's limit to that option, for the model test, and thereby sent
most simulated misses through the steps. It changed nothing under the defaults.

With only the first attempt restored, 299 of 300 overloads passed. In the other, a chain of over 1,024 pieces was still being gathered after 4.1 s, where the first attempt had taken 173 ms for 1,024. That probably explains the seed of 0.2.1 too.

**This is a change of the test, and no change of the product.** Seeds with an overload use the defaults for both counts, and the other 18 of 19 keep the small ones. The load, the slowdown and the limit of 5 s are unchanged. The seed now
decides whether a run has an overload (1 in 19, where a draw gave 1 in 20), since the options are fixed before it starts. The queues of the lock and of the permits still have no admission control.

## Second reading of that change

By a model. **The old test was wrong about the default options, and no defect of those is shown to be hidden.** A step of 8 to 128 pieces multiplies a long read's rounds of device reads by 4 to 64, while their
latency and the limit of 5 s stay unscaled. No operator can set either count. The load, the limit and the checks of every answer are unchanged, and the share of overloads is slightly higher.

The replacement covers less in one respect: few simulated chains exceed 1,024 pieces, so an overload now seldom reaches the key's lock and the permits. To see whether that hides a defect of their queues, seeds ran
with the small first attempt, which sends most misses there, and the default step.

| Overload seeds from 3,800,002 on | Failed |
|---|---|
| As committed | 0 of 119 |
| The small first attempt and the default step | 0 of 125 |

At the former rate of 2%, 125 passes have a probability of 8%, so this supports the explanation without proving it. An overload with many chains of thousands of pieces, under the defaults, is tested neither before nor after the change.

3406a9fd was only read. It changes which cursor waits, not the entries that a shard receives. A secondary that is promoted during its catch-up counts as a secondary until its first report of progress.

## 100,000 seeds of feb4559a

Seeds 5000001 to 5100000 had 1,409,095 faults, 410,297 splits, 24,617 branches and 96,580,018 answered reads. The history checker reported no loss and no wrong answer. Six seeds failed.

| Seeds | Failure | State |
|---|---|---|
| 5005172, 5034831, 5051323, 5070019, 5071330 | Reading every key after an overload failed, or took 5 to 9 s. That is 1 in 1,000 overloads, where release 0.2.1 had 1 in 5,000 | Not traced. Seed 3012642 of an earlier commit was [the lag below 1 MB/s](bug-slow-publications-prolong-lag.md) |
| 5036578 | The tests' comparison of a read with the layers aborted the run, before its history was checked | Both sides show an absent VM page, and `history_start_lsn` differs. That resembles [the drop of an absent fork](../rolling-restarts.md), and [has the same cause](bug-absent-key-differs-in-history-start.md). No answer was wrong |

## Seed 268

After the fixes of version 8, seed 268 of CI fails that check: reading every key takes 5,052 ms against 5,000, and every answer is right. The overload starts divisions, merges and moves that
keep being abandoned on the slow servers. It is not traced further. 191 other seeds with an overload passed, so the rate has not visibly risen, but the new checks of FSM leaves and of sealed
shards do add requests. It was an expected failure until later changes shifted its trace. It now passes in `simulated_seeds`, although the bug is not fixed.

## Fix

Seeds with an overload have their small first attempt and step again. At 79fb639c, 3 of the first 200 such seeds then failed: 895, 2985 and 3441. A log of the phases of each slow read showed the same in all three.

| Read | Wait for the lock | Wait for a permit | Gathering |
|---|---|---|---|
| 3441: a chain of one piece, in one block | 1,681 ms | 0 | 13 ms |
| 3441: the holder of that key, 137 pieces | 1,175 ms | 0 | 2,016 ms |
| 895: a current page, 95 pieces | 0 | 1,110 ms | 1,495 ms |
| 2985: an old page, 115 pieces | 3,950 ms | 362 ms | 1,961 ms |

The guess had been that the queues keep work whose caller has given up. They do not: `ReadCanceller` removes such reads, and those in the queues had live deadlines. The earlier conclusion, that the servers lacked capacity, was wrong too:
the requests had their turns in the scheduler at once. The lock, the four permits and the steps exist to save CPU time and memory, but they also serialize the waits for the device and the object store. A holder reads about one layer
in each round, and all others wait for it. The earlier attempts each removed only some of those three serializations.

The defaults have the same defect. A chain of 512 pieces in each of 24 layers took 48 consecutive device reads, under the lock and a permit.

A long read that has not finished after 200 ms is now hedged. It keeps its position in the queues, and also gathers its whole chain from all layers concurrently, charged to the `ChainBudget`. The first complete chain wins, and a hedge's
chain stays charged until the end of its replay. No hedge starts while the event loop has a backlog of 20 ms, the store's device is busy, memory is short, a quarter of the budget is in use, or the worker runs 64 hedges. The queues therefore remain
whenever they save a resource that is scarce.

| Rejected option | Why |
|---|---|
| Steps that grow up to the default size | It would only hide the simulator's option again, and change nothing under the defaults |
| Leave the queues after a timeout | A chain that the budget then refuses would lose its position and its steps |
| Refuse reads when a queue is long | The reads would fail on an idle server |

**Result.** The first 250 seeds with an overload passed with the hedge, and the next 300 with it and the fixes of the [lag limit](bug-slow-publications-prolong-lag.md) and the [FSM permits](bug-fsm-reads-wait-for-unrelated-shard.md).
Another 600 passed with the fix of heap replays too, as did seeds 1 to 1,000. The five seeds of feb4559a have other traces by now, so their own cause is not known.

**Cost.** A hedged read can read its blocks twice, and concurrent readers of one slow key can each replay its chain. A hedge sorts its chain in one step of the event loop. Neither was measured.

**Limits.** FSM pages and sizes are not hedged. Neither is a chain above half of the budget.

**Tests.** `SlowLayerTest.LongChainTakesFewerRoundsOfReadsThanItHasLayers` and `ChainBudgetTest.ReadBehindStalledLockHolderIsHedgedAfterADelay`, which both fail without the hedge, and
`simulate_cluster --first-seed 2 --seed-step 19`.
