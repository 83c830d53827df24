# A failed recovery into a wrong etcd stopped the healthy cluster

Found by an independent test of earlier suspicions, by a model.

## How it showed

`metadata recover` with an empty, unrelated `--etcd` timed out. The healthy cluster's nodes then exited with `fenced`.

## Cause

The command's first step raised the generation in the object store, which fences every other etcd.

## Fix

The first node that registers in the new etcd now raises it, or else the command does once it has its inventory. A generation
is thus still in the store before any node uses it. Probing the servers instead cannot decide the question: they also keep
serving while their etcd is lost.

Reading this code for another test suggested a worse case, which the simulator confirmed. A run that paused after its checks
erased etcd without a condition, even after another run had finished. The erasure now compares the store's identity, which
each recovery changes. My first condition, the revision of the `cluster` key, failed the test: a new etcd gave that key the
same revision.

Several nodes now replace the cluster's backup at once. The listing of a directory is not atomic, and can miss both the old
and the new object, after which a node exited with `not found`. I infer this from one recovery in 48 that timed out, and did
not reproduce it. An empty listing of backups is now repeated before it is believed.

## Tests

`tests/faults/test_recovery_procedure.py`; `RecoverySafetyTest.PausedRecoveryDoesNotEraseTheResultOfAnother`.

## Cost

During a recovery a node needs the object store to register. The mistaken run leaves one empty object.
