# A restore failed over a slow link

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it showed

At a lossless 8 Mbit/s, the restore of 86 MB ended after 92 s with `no reply before the deadline`. It had written 56%, although
the link had carried 91 MB. `export` and `verify` share the code.

## Cause

16 batches of 2 MiB were requested at once, each with 30 s, which needs 9 Mbit/s. In addition, one reply takes more than the
2 s of a probe at that rate, so a busy connection could be closed as silent.

## Fix

The scan starts with one batch in flight. It adds one, up to 16, after each batch that took less than 5 s, and removes one after
each that took more than 10 s. A connection that receives bytes is not silent. A longer deadline would only have moved the limit.

## Tests

`tests/oracle/test_slow_restore.py`.

## Cost

A scan reaches its full concurrency after four round trips, and uses less of it while shards need over 5 s for a batch.
