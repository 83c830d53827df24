# `NAME-lost-ID` kept a finding from becoming final

Found by an independent test of suspected bugs, by a model.

## How it showed

After `--from-archive`, a failed page gave `unavailable` instead of `corruption` until the replaced database was deleted.

## Cause

A finding is final when it is in the log of every relative that shares the version. The replaced database has no log.

## Fix

The controller makes a replaced relative `undecidable` instead, with the finding as the cause. If its log disks return, it serves nothing until `database accept`.

## Rejected

Skipping it would serve the failed page if its disks return. Refusing all its reads from the start would end the way to the commits that only those disks have.

## Tests

`tests/faults/test_findings_after_archive_recovery.py`.

## Cost

A relative without a log that has no successor still delays a finding until it is deleted.
