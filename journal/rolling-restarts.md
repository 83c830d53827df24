# Restarts of shard servers under load

## Problem

`failover.toml` kills and restarts the four shard servers 5 s apart, and [stalled reads for 5 to 14 s](main-job-steps.md#regressions-and-open-stalls) in three of four runs.
In `fleet-restart.toml` a planned restart took 12 to 32 s, and calls failed.

## Trace of `failover.toml`

`shard status` was sampled once a second, in one run on an idle VM of 32 cores with one disk. That build already had the first change below. The longest read took 12.6 s.

| Time, s | Observation |
|---|---|
| 51.7 | The secondaries of the restarted shard-3 ask their primaries for a flush. They lack 0.4 to 0.9 GB of log |
| 55.7, 57.9 | Two of these flushes are published, after 4 and 6 s |
| 56 | shard-4 is killed. The flush of its shard 8 has not ended, so that shard has no replica with its last 1.2 GB |
| 57.9 to 60.1 | Its restarted primary replays at 120 to 170 MB/s, beside secondaries that replay what their pending flushes will cover |
| 60.1 to 63.3 | It advances by less than 0.1 GB. Secondaries that lack 1.5 GB have started cursors behind it |

Replays of the newest 0.6 GB ran at about 600 MB/s. So the stall needs a flush that outlasts the interval between two restarts, and it is long because the replay for which reads wait
gets no precedence. A busy machine at 30 to 70% of the load showed the slow flushes, but was too slow at all times to show the stall.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| A new secondary adopts its primary's flush whenever that ends | After 3 s it had dropped the request, replayed the whole tail, and looked for a manifest every 15 s | Simulator, with a flush of 4 s: live within 5 s of it. On the VM it did not end the stall |
| A primary's cursor [does not wait for a secondary's](new-replicas.md) | The last row above | See that entry |
| A secondary that lacks over 256 MiB waits 10 s for the flush before it replays | That replay ends after the flush, and takes the disk and the cursors from others | Not measured |
| A planned stop waits for a secondary whose server is restarting, or has been up for under 2 s | Such a secondary counted as absent, or as ready before its first report | The test `StopOfPrimaryWaitsForRestartOfSecondary`; not timed |
| A planned stop flushes no tail that a closed shard may have | At 15% of `fleet-restart.toml`, each worker flushed 340 to 1,300 shards, for 3 to 15 s. Those counts match the idle databases that were open | 30 or 31 shards, and the first stop took 5.1 s instead of 16.6 s. One run each |
| A worker replays at most 8 databases for which no request waits | All long tails were opened at once, and a read queued behind them | The next table |

The simulator restarted a server with 200 unflushed databases of 230 KB and no spool, with links of 1 MB/s in place of the log servers' capacity. One read followed after 0.5 s.

| Concurrent replays | That read, s | Replays from the start after 30 s more, of 200 needed |
|---|---|---|
| Unlimited, as before | Failed after 30 | About 900 |
| 16 | 1.2 | About 540 |
| 8 | 1.0 | About 290 |
| 4 | 0.55 | About 215 |

The last two rows include the rejected change below. Streams that wait in a queue change their source and start again, so the unlimited case also multiplies the work.
8 was preferred to 4, because a turn takes at least 20 ms, and a worker can have 3,000 active databases.

## Result

With the first two changes and the two of planned stops (3406a9fd), one run of `failover.toml` on an idle VM held 120 MB/s, failed no call, and made 1.64 catch-up passes. The longest read took 760 ms, at the restart of shard-4,
and the longest commit 834 ms. Steal was 0.33 cores. One of four earlier runs had no stall either, so one run does not prove that it is gone. The other two changes have not run on an idle machine.

`fleet-restart.toml` at 15% failed no call before or after all changes, on a shared machine. Its longest reads took 2.7 s before, at a load average of about 120, and 10 s after, at 190 and beside a test suite.
Commits took 8 s in that second run before any shard server had stopped, so the latencies of the two are not comparable.

## Rejected

A stream kept its source for up to 30 s, instead of 3 s, while that source delivered old entries of other streams (commit ed2c270d). With unlimited replays the read then took 10 to 18 s instead of failing.
With 16 it gained nothing: 400 against 381 replays. Most moves have another cause, which was not traced, and the change delays the escape from a bad source.

## Open

- Why a flush of a few tens of MB takes 4 to 6 s on that VM was not traced. The suspects are the bases of its images, for which each step waits up to 2 s, and the device budget, whose rate grows by a factor of e in 3 s.
- If both replicas of a shard are killed within one flush, reads still wait for the replay of up to 1 GiB. A lower `max_unflushed_log_bytes` would shorten that at the cost of more layers; it was not tried.
  `ReplicaChangeTest.ReadIsFastAfterBothReplicasRestartWithinOneFlush` is expected to fail: its read takes 11 s on limited links, and under 2 s if the flush has ended.
- The controller already repairs active databases first, so elections were not changed. Those of idle logs are not paced.
- A shard server's planned stop does not wait for the replay of another server's shards that have one replica.
- `fleet-restart.toml` has not been run at its full size with these changes.

## Independent test

A model that had not written the changes tested them. No loss or wrong answer was found.

**One defect, fixed.** A secondary in its wait of 10 s replayed nothing while its primary was paused and no controller could promote it. A read took 6.5 s in the simulator.
The secondary now asks the primary for its status every 0.5 s of the longer wait, and starts its replay if that gets no reply in 1 s. The read takes less than 3 s (`SecondaryStopsWaitingForFlushOfSilentPrimary`).
Ending the wait for any waiting read was not built: the reads of a hot stripe start at a random replica, so the busiest shards would lose the wait.

| Case, in the simulator | Result |
|---|---|
| A follower's disk stalls permanently | Every commit takes under 100 ms, and the member is replaced after `log_replacement_delay` |
| The leader's disk stalls permanently | Every commit takes under 1 s, with one election |
| Either direction to both followers is blocked after they have answered a probe | A new leader commits within 5 s |
| The object store is unavailable during the secondary's wait | It is live after 11 s, and its pages are right after the late flush |
| The primary is paused during that wait, and answers the flush request after the promotion | The read takes under 3 s, and pages are right |
| The replays of 20 databases stall | 8 more open every 10 s. Expiring tails have their own permits, and the pins of active shards do not expire; this was read, not run |

The replaced `test_journal_is_recycled_after_an_entry_above_its_reserve` is as strict. With uploads left blocked, log-2 wrote 0 bytes in 12 s, so only recycling satisfies its condition.

A planned stop waits 6 s at most for a secondary, which is less than that secondary's wait of 10 s. If a flush takes longer than 6 s, the secondary is promoted before it has replayed anything. That has [since been fixed](bugs/bug-stop-promotes-waiting-secondary.md).

With real processes and a flush that never ends, a primary's planned stop took 9.1 s while its secondary could not replay, and 2.5 s while that was paused or killed. One run each. The process exits after 25 s in any case; the unit allows 30 s.

`FleetTest.WorkIsBatchedAndBalancedAndIdleDatabasesCauseNone` failed for an unrelated reason: 43 etcd transactions in its idle 10 s, against a limit of 41. Those were 39 renewals, and in the first 0.9 s two store markers for the last creations,
which since b6f9f11a each have a claim. The test now bounds that first second by two markers with claims, and allows no write except at most 40 renewals in the following 10 s.

Seed 8 of `CorruptionTest.LayersThatAreReadInPlaceGiveNoWrongPageAndAreAllRepaired` aborted in the test-only comparison of a read with the layers, also unrelated. The size of a visibility map that had never existed was right on both sides,
but the cached value's `history_start_lsn` came from the drop of its relation, and the layer that a manifest repair had rebuilt from the log lacked that barrier. The first guess was a lost barrier. But the router sends a drop only to the owners of existing forks,
and broadcasts it if its extents are incomplete, so two replays can differ in barriers that hide nothing. The comparison now ignores `history_start_lsn` if both sides are the size of an absent fork. No second model has checked this or the fleet test's replacement.
