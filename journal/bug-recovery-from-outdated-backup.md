# A recovery from an outdated backup destroyed the database

Found by an independent test of the operator's tools, by a model.

## How it showed

The runbook's remedy for a damaged backup is to restore it. With an older version restored, the recovery succeeded without a
warning. Within 8 s the collector had deleted all layers, which were the only copy.

## Cause

The recovery assumed that a readable backup was the last one.

## Fix

It refuses a backup if the log no longer has the entries after one of its pointers. It also refuses if a manifest and one of
its layers are both gone while other manifests exist, as after a collection. A missing layer or manifest alone is ordinary
damage, which repair handles. Starting from the newest manifests instead is unsafe, as they may never have been published.

A local recovery used to report such a refusal only after 90 s, when the start of its nodes timed out. It now ends that
start.

## Tests

`tests/faults/test_recovery_sources.py`, with and without a split.

## Cost

One more listing for each database in a recovery. If the last backup is gone, the database's objects are kept, but it cannot
be recovered.

## What remains

An older backup whose layers and log entries all exist is accepted, and the leases after it are dropped. A lease is only in etcd and in the
last backup, so after the loss of both nothing shows that it existed. A test in `tests/faults/test_undetectable_staleness.py` is expected to fail.
