# A catch-up with large entries hardly advanced on a slow link

Found by an independent test of the log's fixes, by a model. Fixed.

## How it showed

Four entries of 12 MB need 20 s through 20 Mbit/s. The shard answered no read in the 80 s and 120 s observed. In another run it
finished after about 70 s, and transferred 3.78 times the log.

## Cause

By reading: replies wait behind a large frame. The shard took the missing reply to a probe for an outage after at most 3.2 s, and that
to a subscription for a failure after 2 s. Each move queued the same entry at another source, on the same link.

## Fix

A source whose large frame [keeps arriving](bug-catch-up-abandons-large-entry.md) is reachable. A subscription behind such a frame waits
up to 60 s, and its timeout does not count against the source. The selector still leaves the source when the bytes stop. Longer
timeouts for all subscriptions would have slowed failovers, and only moved the limit.

## Tests

`tests/faults/test_slow_catch_up.py`: `test_catch_up_finishes_if_each_entry_takes_five_seconds` counts the transferred bytes, which were
1.16 to 1.31 times the log in four runs.

## Cost

As in the linked entry. A frame below 1 MiB is not protected, which matters below about 3 Mbit/s.
