# Copies of layers starve reads on a slow link

Found by the [independent promise check](../promise-check.md), by a model, as its defect 11.

## How it showed

On 15 VMs with links of 200 MB/s and shard servers of 1 GiB, a fifth of the reads stalled and then failed for 40 to 55 s after several faults: 82,482 and 106,915 in two runs.

## Cause

A new replica prefetches its layers at a fixed 200 MiB/s for each worker, which is all of such a link.

## Fix

After each fetch the prefetch pauses for three times as long as the fetch took, up to 1 s. That needs no knowledge of the link's rate.
[This fix](../new-replicas.md) was reverted before 0.2.0, because its timing made a corruption test fail. The test was right: the scrub skipped cached files
that no shard uses, and now covers them.

In unreleased work after 0.2.0, a run with the pacing had no failed read of 1,464,056, and its longest took 1.2 s. It had two thirds of the load, on slower links,
and no unpaced run beside it. This code has not run on VMs.

## Cost

On a slow link or object store, a new replica takes up to four times as long to become warm. With an object store of 30 ms, a split child without a warm replica took 18 s to move.

## Test

`PeerFetchTest.PrefetchLeavesMostOfASlowLinkIdle`.
