# Healthy pages are refused beyond 8,192 failed keys

Found by a model's review of the documents. Fixed up to a limit that is 5 to 250 times as high, and open beyond it.

## How it shows

Every second page of a table with 16,800 pages fails verification. Some of the pages in between are then refused too, until their
next image. No wrong page is served.

## Cause and options

A shard keeps 4,096 keys and 4,096 ranges, and then merges the closest ranges. An exact list would be unbounded. It is part of every
manifest, is copied at each failure, and is sent to other replicas, so a bug that fails millions of pages would stop the shard's
flushes and with them all of its pages. An exact list needs its own layered objects, which was not attempted. Higher limits only
move the threshold, and so would a bitmap for each range: an arbitrary subset of n pages needs n bits, so no list of bounded size is exact.
Verifying a page of a merged range again at each read cannot replace the list, because an audit's finding and expired evidence are not repeatable.

## Fix

A merged range has a 64-bit mask for each aligned group of 64 blocks with a failure. A mask takes 24 bytes, so the limit of 32,768
takes 768 KiB, and covers from 32,768 scattered pages to 2 million dense ones. One bitmap for a whole range would not span relations.
Beyond the limit, the range with the most masks loses them and includes all of its keys, as do the ranges of release 0.2.0.
The failed keys of a merged range still share its LSN interval.

It extends manifest version 4 and the messages between replicas. Each failure inside a merged range now copies the quarantine.

## Tests

`test_healthy_pages_are_served_among_many_failed_ones` in `tests/faults/test_quarantine.py`, and `QuarantineTest.MergedRangesIncludeNoHealthyKey`.
The last assertion of `QuarantineTest.ServesHealthyKeysBeyondTheLimitOfMasks` is expected to fail.

## A related alarm that is no bug

The same review listed the quarantine of a BRIN range map after `CREATE DATABASE ... STRATEGY WAL_LOG` with
`wal_consistency_checking`. PostgreSQL logs that page without its entries, so every replay really differs from the primary's page.
`test_brin_page_that_stock_recovery_rejects_is_quarantined` reproduces it, and shows that stock recovery stops on the same WAL with
`inconsistent page found`. A mask would serve a page that has failed verification.
