# One flipped bit in the cluster's backup blocked every recovery

Found by an independent test of earlier suspicions, by a model.

## How it showed

`scrub` reported nothing. After the loss of etcd, `metadata recover` failed with `checksum mismatch`, and without the object
with `not found`.

## Cause

Nothing read the backups of an idle cluster, and the recovery had no other source for this one.

## Fix

The controller verifies all backups daily and for each `scrub`, and stores damaged ones again from etcd.

A recovery can also rebuild the cluster's backup. The UUID is in the names of the identity objects, the position in the
damaged object's name, and the log servers in the databases' backups. If the object is missing, the count of identity objects
bounds the generation, and `--force` is needed, as etcd cannot be compared. A second copy would have been simpler, but would
not help a store of release 0.2.0.

A database's backup can name former members. Finishing without the present ones would make them drop their logs, so such a
recovery waits until it has found enough copies of every log.

## Tests

`tests/faults/test_recovery_sources.py`. The wait for a moved log and the daily pass have no test.

## Cost

One GET for each database and pass. A recovery from a rebuilt backup loses the servers' draining and lost flags, and says so.
