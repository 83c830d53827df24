# `wal append` of a diverged source exited with 0

[Left undecided](../proven-wal-end.md) in release 0.3.0. An independent test of suspected bugs, by a model, reproduced it. Fixed.

## How it showed

A copy of the source had diverged, and ended below the log's end. With a token of the documented scope `write`, the command printed
`Appended 0 records` and a warning, and exited with 0. The log lacked that source's commit. A released log had the same effect.

## Cause

The comparison read the log, which needs the scope `read`, and turned a refusal or a released entry into success.

## Fix

A comparison that is impossible is an error. So that the documented uses still succeed:

- A log server returns the positions and CRCs of an entry's records, without their content, also to the scope `write`. Before version 8 is active, the
  command reads the entry, and fails without `read`.
- The log is released up to the start of a segment, so an idle archive always ends just before the retained log. The first entry's cursor has the CRC
  of the archive's last record, and is compared instead. That case was the reason for the warning.

Requiring `read` would have been simpler, but fails every periodic append beside a follower that has the documented token.

## Tests

`tests/oracle/test_append_behind_log.py`. Its test of a source that ends before the base backup required the success, and now requires the refusal.

## Cost

An archive that ends before the import, or over a segment before the retained log, now fails until it has caught up.
