# A replaced follower returned after a partition, and fenced its successor

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it showed

A follower was cut off with an append in flight, and the operator started another. When the partition ended after more than
30 s, the successor exited with `fenced`.

## Cause

After a timeout the follower opened a new writer unconditionally. Only an append would have told it that it had been
replaced.

## Fix

The position that it loads before each new writer has the epoch of the last writer that has appended. A higher one than its
own ends it with `fenced`. Comparing the epoch alone would be wrong: the follower's own attempt can have opened a writer
whose response was lost, and it would stop with nobody else following.

## Tests

`tests/oracle/test_follower_faults.py`: `test_replaced_follower_does_not_fence_its_successor_after_a_timeout`.

## Cost

A `wal append` during such a timeout now stops the follower, as it does at any other time.
