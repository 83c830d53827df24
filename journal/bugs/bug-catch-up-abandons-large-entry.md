# A catch-up left a source that was still sending a large entry

Found by an independent test of the log's fixes, by a model.

## How it showed

Three entries of 31 MB need 9.3 s through 80 Mbit/s. After [the timeout for a stalled source](bug-catch-up-at-stalled-follower.md)
was added, the catch-up took 24 to 31 s instead of 12 to 18 s, and transferred 3.15 times the log.

## Cause

Only a complete entry counted as progress, and each one reset the timeout to 3 s. The abandoned transfer then shared the link with
its replacement.

## Fix

The timeout does not expire while a large frame from the source is incomplete and TCP has received data within the last second.
A transfer defers the timeout without restarting it. Counting all received bytes as progress would hide a stalled disk, because
probe replies and other databases' streams use the same connection.

The first attempt asked only the connection for an incomplete frame of 1 MiB or more, and still transferred 1.75 to 2.45 times the
log. A trace showed each move just before an entry was complete: a frame above 16 MiB travels in parts of 1 MiB, and the last part is
smaller. `StreamChannels` now owns the assembler of those parts, and asks it too.

## The remaining entry was the auditor's

Four runs on a loaded machine still transferred 1.32 to 1.40 times the log, where 1.05 is the minimum with headers. The guess was a source that
answers no probe for 200 ms before it starts to send. That was wrong: a trace of the moves and frames showed each entry once, and no move before the stream was live.
The test counts all bytes from log servers, and the shard's auditor reads a window of the raw log, which is at least one whole entry. Without the auditor the ratio is 1.05.

## Tests

`tests/faults/test_slow_catch_up.py`: `test_catch_up_transfers_each_entry_once` fails without the fix. Its bound of 1.3 admits no repeated entry. It runs
without the auditor. The simulator delivers whole frames, so the fix has no effect there.

## Cost

A source that stops within a large frame is left after 1 s instead of 200 ms. Uninterrupted large frames of other streams on the same
connection delay the detection of a stalled catch-up.
