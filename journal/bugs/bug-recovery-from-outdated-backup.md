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

## Later leases

An older backup whose layers and log entries all exist is accepted. That dropped the later leases and `set-retention` commands, which were only
in etcd and in the last backup.

Before it acknowledges one of these or a release, the controller now also stores the database's record under `databases/ID/record/`, with the name of
the backup. If that copy is newer than the backup, or there is no backup, the recovery takes its leases and window. An empty witness object could only
have refused, and left an operator without the last backup no way to keep the leases. If the needed copy is damaged, the recovery fails until it is restored or removed.

Each such command costs one more upload, listing and removal.
The tests are in `tests/faults/test_recovery_of_later_leases.py`.

Changes under 0.2.0 had no copy until the database's next one. Since 0.3.0 the first backup of each term also stores a missing or damaged copy, so an
upgrade needs no command. The test is `tests/faults/test_recovery_without_record_copy.py`.
