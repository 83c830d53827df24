# An import accepted the loss of the first SLRU segment after a wraparound

Found by an independent review of these fixes, by a model.

## How it shows

A backup without WAL has `pg_multixact/offsets/FFFF`, and lacks the newer `0000`. The import only warns. Without the wraparound it fails.

## Cause

An absent segment [may have been truncated](bug-slru-truncation-during-backup.md) if a later one exists, and any higher number counted as later.

## Fix

Page numbers are compared modulo the size of the SLRU.

## Test and cost

`tests/oracle/test_slru_check_at_wraparound.py`. No cost.
