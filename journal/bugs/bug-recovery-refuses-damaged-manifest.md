# A recovery advised `--abandon` for a manifest that its backup held

Found by an independent test of the operator's tools, by a model.

## How it showed

A page was quarantined after the database's last backup, the manifest that the backup named was damaged, and etcd was lost. The
recovery of the whole cluster failed.

## Cause

The recovery adds later quarantines to that manifest, and read it only from its object. It drops the backups' copies to save memory.

## Fix

If the object is damaged or missing, it reads the database's backup again and uses that copy.

## Tests

`test_recovery_adds_a_quarantine_to_a_damaged_manifest` in `tests/faults/test_recovery_with_damage.py`.

## Cost

None.
