# Commits stall after each split

Found by the benchmark `main.toml`. The diagnosis is from unreleased work after 0.2.0, by a model.

## How it showed

At 120 MB/s, commits stalled for 130 to 235 ms about 0.3 s after each split.

## Cause

The first guesses were saturation, and then the flushes of three shards on one disk. But no shard had reported saturation or pressure.

The right child's first primary sends one progress report and is then replaced. Its new `WriterLimit` had no rate yet, so it allowed the minimum lag of
24 MiB. The writer used that up in 210 ms, and the report expires after 300.

## Fix

A new limit starts from the log's own recent rate. In the unreleased work, which had also redesigned the other limits, the longest commit fell from 146 to 15 ms.
The benchmark has not been run on this code.

## Cost

A new slow shard may at first lag by half a second of the log.

## Test

`WriterLimitTest.ShardThatStopsAfterFewReportsNeverThrottlesConstantWriter`.
