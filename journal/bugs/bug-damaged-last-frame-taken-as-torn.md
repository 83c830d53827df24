# A damaged last frame was taken for a torn tail

Found by an independent test of the log, by a model.

## How it showed

Two replicas acknowledged an append while the third was down. One returned with an empty disk, and the other with one flipped
bit in that append. The log elected a leader and ended below the acknowledged LSN. It should have stopped.

## Cause

Only a later frame proved that a frame had been durable. The replica dropped its last frame as torn, and voted as one that
had lost nothing. A truncated or missing newest segment had the same effect.

## Fix

The frame's own bytes cannot distinguish an interrupted write from later damage. That needs a second write, ordered after the
first.

| Option | Result |
|---|---|
| Count every invalid tail as damage | A power loss and one lost disk would stop a log for good |
| Write a marker concurrently with the frame | The marker can be durable and the frame torn, with the same result |
| Append an empty frame when idle | Leaves a window after each acknowledgement, and goes with a truncated or missing segment |
| **Store the durable end in its own file before the acknowledgement** | Chosen |

`journal/durable-end` is one sector, overwritten in place. Frames that complete together share one write of it. If that write
fails it is repeated, in a new file if necessary. The frames are not abandoned, because the failed write may have taken
effect. An unreadable file counts as damage, and a missing one as a journal of an earlier release. A disk that is rolled back
as a whole, this file included, still cannot be recognized from its content.

## Tests

`tests/faults/test_damaged_journal_tail.py` has four kinds of damage and a control. `JournalTest` checks that the damage is
still reported after further restarts.

Two existing tests had assumed the former design. One counted the journal's files, and now leaves the new one out.
`BackpressureTest` limits its writer to 10 MB/s through the disks' latency, which is now 10 ms for each of two writes instead
of 20 ms for one.

## Cost

A commit waits for two consecutive durable writes instead of one.
For 1,000 sequential appends of 8 KB from Python, three alternating runs had these times. The machine was shared and
heavily loaded, so they show only the direction.

| | p50, ms | p99, ms |
|---|---|---|
| Release 0.2.0 | 1.29, 1.10, 2.11 | 3.7, 6.4, 7.9 |
| With this and other fixes | 1.62, 2.33, 2.57 | 5.0, 17.8, 35.5 |

The figures in the manual were measured before
this change.

[one-durable-write.md](../one-durable-write.md) later removed the second write from commits that all three replicas answer.
