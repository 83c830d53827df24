# A wake fenced a running compute after a failover of the log

Found by [an independent test](../independent-test-of-compute-failover.md) on real processes, by a model. Fixed.

## How it showed

A compute with `--listen` was idle, and another one served the database. The log's leader was killed, and a client connected to the idle compute. That one started its server, and so fenced the healthy compute, which then exits with status 1 and is not restarted.
No commit was lost. The manual promises that a wake fences nobody.

## Cause

The wake asked the leader whether it had heard a compute recently. That is in the leader's memory, and the wake's request can reach a new leader before the writer's does.

## Fix

The wake also reads the server record, which is in the log. While one exists, it repeats its question until that server has exited or the leader has heard no writer for the server's lease.
A successor has to wait for the same facts, and counts from the same time, so the wait is not longer. With `--store-timeout=6`, a wake answered after 7.6 s directly after the loss of the other machine, and after 0.28 s when the loss was 9 s old.

| Other option | Objection |
|---|---|
| Refuse every wake while a server record exists | A database would stay down after a crash of its compute |
| Take over as a standby does | The writer would shorten its lease for good, and a kill on the same machine would cost the whole lease |

## What remains

- Before version 9 is active, the leader reports no silence, so a wake after the loss of another machine waits twice.
- The check and the opening of the writer are two requests. By the code, a wake can fence a compute that starts between them and has served nobody. Neither 25 races nor 8 with a held request showed that.

## Tests

`test_wake_fences_no_compute_that_a_new_leader_has_not_heard` in `tests/compute/test_idle_guards.py`, and `TakeoverTest.ComputeWithoutAnEpochGetsTheSilenceOfAllWriters`.
