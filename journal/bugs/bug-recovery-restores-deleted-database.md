# A recovery brought back a deleted database

Found by an independent test of the operator's tools, by a model.

## How it showed

A database was deleted with `--force` while two log servers were down. After the loss of etcd a minute later, it was listed
as `recovered-1`.

## Cause

The record of the deletion was removed after 60 s, whoever had seen it. Two copies of a log without a backup count as a
database whose backup is lost.

## Fix

The record and its backup stay until at most one member has not confirmed the deletion. The reuse of a name needs the same
rule, and shares its code. A permanent object for each deleted database would also have worked, but the store would never
return all of its space.

## Tests

`RecoverySafetyTest.DeletionThatTwoLogServersHaveMissedSurvivesRecovery`. It runs in the simulator, because the 60 s are not
configurable.

## Cost

A small record stays until the servers return or are marked lost.
