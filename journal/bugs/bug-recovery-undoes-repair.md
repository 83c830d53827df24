# `metadata recover` undid a finished repair

Found by an independent test of the operator's tools, by a model.

## How it showed

`scrub` repaired a layer whose log was released, from the server's local copy. etcd was lost before the database's next backup, up to
5 minutes later. The recovery installed the manifest with the damaged layer, and the collector deleted the repaired one.

## Cause

A recovery assumes that the log can reproduce everything after the backup's manifests. A repair from a copy breaks that, and drops the copy.

## Fix

Before such a repair is installed, the primary assembles each damaged file from its intact blocks, checks the CRC of the whole, and
stores it under its original name. So every manifest that names the file is whole again. The repair then continues as before.

A backup directly after the repair was rejected: it fails in the likeliest case, a repair while etcd is already lost. Taking the
repaired layer from a newer manifest was rejected too, as a manifest does not say whether a layer comes from a repair or from a
compaction at a later retention LSN.

The step cannot fail the repair; it logs `layer_file_not_restored`. That happens if a split child lacks a damaged block of its sibling's
range. A recovery now also [keeps later publications](bug-archive-is-only-copy-of-tail.md#a-recovery-undid-the-flush), so it undoes no
repair, nor a compaction that has bypassed unnoticed damage, unless an object of that publication is lost too.

## Tests

`test_recovery_keeps_a_repair_from_a_local_copy` in `tests/faults/test_recovery_with_damage.py`.

## Cost

Such a repair reads and uploads each damaged file once more.
