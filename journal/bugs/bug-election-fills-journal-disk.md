# An election filled a journal's disk

Found by an independent stress test, by a model. Fixed.

## How it showed

In an outage of the object store, a follower with a smaller disk reached its journal's limit. It was appointed, fetched the whole missing
log, and filled its disk. It stayed down after the store had returned, until it was restarted.

## Cause

Leaders and followers checked the journal's limits; a candidate did not. A journal releases a segment only after a durable write, so
on a full disk it frees nothing.

## Fix

A candidate applies the follower's limits to each fetch. If they stop it, its election stalls, and
[another member is appointed](bug-stalled-election-is-never-replaced.md).

That left the case in which [other data](#a-disk-that-other-data-fills) takes the rest of the disk.
A reserved segment alone would not change that: records become durable in order, so waiting entries would use it first.

## Tests

`LogProgressTest.CandidateFetchesNoMoreThanItsJournalMayHold`. The case on real disks needs 3 GB and 4 minutes.

## Cost

Such a failover takes 3 s more.

## A disk that other data fills

Other data filled a follower's disk of 128 MiB while archive uploads failed and appends continued. After uploads worked again, it released no segment:
the checkpoints that a release needs waited behind entries that did not fit.

The pool now keeps one spare segment more. If it cannot write another one and only that reserve is left, the worker accepts no entries, and the cleaner
releases every closed segment that it can archive. The checkpoints use the reserve, and the released files end the refusal. A server that has refused
for a second without a write reports itself unhealthy, so its leaderships move. A journal with one live segment never refuses, since it could release nothing.

| Rejected option | Reason |
|---|---|
| Remove an archived segment before its checkpoint is durable | A crash in between makes the replica count as a lost disk. Three full disks and a power loss would stop the log for good |
| Let checkpoints overtake waiting entries | A checkpoint names the log's last position, so recovery would report those entries as lost |

`test_journal_is_recycled_once_uploads_succeed` in `tests/faults/test_full_log_disk.py` requires the server to store new appends while the other data stays.
It replaces a test that waited for the removal of a segment's file, which a recycled segment does not cause.
The reserve costs 8 MiB on each worker that has written.

## An entry above the reserve

The entries that a worker had accepted before it noticed the full disk could exceed its spare segments, which hold 16 to 32 MiB. One entry of 56 MiB blocked every release.

A leader, a follower and a candidate now call `Journal::reserve_space` before they store entries. It returns at once if the current segment and the spare files hold them beside the reserve.
Otherwise it allocates the missing files, four at a time and without zeros. After a failure the entries are refused, the cleaner releases what it can, and a leader asks for a successor.

| Option | Outcome |
|---|---|
| Keep spare files for all unsynced bytes | Not built: 256 MiB on each worker, and a record can have 1 GiB |
| Refuse at once, and allocate in the background | Not built: each burst would cost a handshake and a backoff |
| **Wait for the allocation, in the order of arrival** | Chosen. At first all waiting requests resumed in one step, which `step_budget_test.cc` caught at 4.25 MB |

`test_journal_is_recycled_after_an_entry_above_its_reserve` waited for a failed write as its precondition. It now waits for the report of the full disk, and requires that no write fails.
On a file system that copies on write, no reserve is possible.

## Independent test

By a model that did not write the allocation.

**Fixed: waits for the allocation hid a leader's slow disk.** The controller replaces a leader whose oldest unsynced record stays 0.5 s old, but a waiting append has no record. On a stalled disk, an append of 15 MiB waited while the leader reported a lag of 0.
`JournalLagMeter` now adds up the waits, subtracts three times the time without a wait, and caps the sum at 1 s. The duration of the current wait alone would restart at each segment.
The table has the last second of 4 s in the simulator, with 80 appends of 3 MiB offered.

| Mean latency of the leader's disk | Appends sent | Reported lag before | After |
|---|---|---|---|
| 30 ms | 80 | 0 | 0 |
| 100 ms | 57 | 150 to 704 ms | 1 s |
| 150 ms | 41 | 50 to 804 ms | 1 s |

With equal latencies of 10 to 150 ms on all disks, the leader reported 0.5 s only while both followers did. The first version of the test offered 1 MiB appends, which the disk almost sustained (79 of 80), so it failed with the fix too.
It now asserts that the rate is limited. The tests check the reported lag; the controller's reaction to it has its own tests.

**Fixed later: a follower without space for one entry reported itself healthy.** Once it has recycled all segments but one, `lacks_space` is false, although each `reserve_space` fails. It then stores nothing more of that log, and nothing replaces it.
With a second server killed, an append timed out after 60 s. It catches up once space is free. Reporting `is_disk_full` instead was not built: an unhealthy journal accepts no entry, and only an accepted entry withdraws a failed claim, so one abandoned append could disable a leader.
Now only the ping's reply changes: a worker whose full disk has refused replicated entries for 1 s is unhealthy until 3 s after the last refusal (`SpaceRefusalTracker`). Its journal still accepts what fits.
The controller moves its leaderships, and replaces it after `--log-replacement-delay`, like any server that is down. `test_follower_without_space_for_an_entry_stays_unhealthy` passes; no test runs that replacement.
`test_journal_is_recycled_after_an_entry_above_its_reserve` took the server's health as the sign of recycling, although the entry still did not fit. It now requires that the follower stores another log's entry.

**The replaced test was weaker.** In the old one, a healthy follower had written the entry. The new one passed with 9 segment files and without the entry of 56 MiB.
It now also frees the disk and waits for the entry, and `test_follower_stores_a_refused_entry_after_recycling` requires a commit through that follower without new space.

On real processes, an entry of 56 MiB for a leader with a full disk committed through a successor in 1.1 s, in one run, and all pages were correct.
