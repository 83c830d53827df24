# A list of forks took gigabytes after many dropped database copies

## How it showed

An independent test of splits and merges, by a model, found it in 0.2.0. After 8,640 copies and drops of a template with 3,000
forks, `export` took two servers of 256 MiB to over 6 GiB, and failed.

## Cause

The list had an entry for each fork of each retained copy, and removed the dropped ones afterwards, without yielding in between.
Retention expanded the same product.

## Fix

`CopyGraph` keeps only the copies that exist at the LSN. Skipping dropped ones is not enough, because a live copy can derive from
one. In depth-first order the live descendants of a copy are adjacent, so each source needs only intervals, and memory is linear
in the copies. Both users expand these, and yield. The same export took 2.7 s and 84 MiB on a busy machine. There is no cost.

## Tests

`test_export_does_not_expand_dropped_copies`. The model test checks the lists under random copies.
