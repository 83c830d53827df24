# An upload for retention reported an intact archive as damaged

A regression of [the archiving before retention](bug-retention-passes-archive.md). Found on real processes by [an independent test of that fix](../independent-tests-of-fixes.md), by a model.

## How it showed

A database had a window of 0 and a log of 4 MB/s, and its leader could not reach etcd. Within 15 s the leader logged `corruption_found` with `no archive object holds them`, in 2 of 2 runs.
That fires `PagestoreCorruptionFound`, although nothing was damaged. With a window of a day, it did not happen.

## Cause

The leader listed the archive, found no object for the requested entries, and confirmed its route in etcd. Meanwhile its ordinary upload stored them.
It then compared the old listing with the new archived index. Any slow listing or etcd request opens that race; the request before a deletion had it too.

## Fix

The comparison uses the archived index from before the listing.

## Test

`ArchiveVerifierTest.EntriesThatAreArchivedDuringARequestAreNoFinding`.
