# `wal follow` ignored its startup timeout on a standby before the backup's end

Suspected from the code in a review by a model, and then reproduced. Fixed.

## How it showed

`wal follow --startup-timeout=10` was still running after 120 s.

## Cause

It reads to the backup's end before it streams, and a standby may still receive that WAL, so the loop had no limit.

## Fix

At the end of the standby's WAL, 5 s without new WAL is a transient error. The follower logs it, and fails at its startup timeout. A limit on
the whole reading would fail a large backup that makes progress.

## Tests

`tests/oracle/test_lagging_standby.py`.

## Cost

Each retry reads the backup's WAL again.

## Two related suspicions

A standby also sends WAL that it has received but never replays, if it is promoted at an earlier target. That is no bug: the records are those
of the primary, and the follower stops with `diverged history` at the promotion. The second test of that file shows it.

In a standby's last segment, the follower retries every error, with a warning that names it, and appends nothing. This is unchanged. Until a
standby has replayed a timeline switch, which can take any time, it can send an outdated file, and its errors look the same.
