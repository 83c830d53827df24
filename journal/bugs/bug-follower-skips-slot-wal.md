# `wal follow` into an empty database skipped the WAL of its slot

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it showed

A synchronous commit that began in the previous segment was waiting when the follower started. It returned, and its table
read as zeros.

## Cause

An empty log started at the source's current segment, and the first flush report covers all earlier WAL.

## Fix

It starts at the segment of the slot. That also keeps the start fixed across reconnections.

## Tests

`tests/oracle/test_follower_faults.py`: `test_follow_starts_an_empty_log_at_the_slot`.

## Cost

Without a base backup the log still lacks whatever precedes the slot, or with `--no-slot` the current segment.
