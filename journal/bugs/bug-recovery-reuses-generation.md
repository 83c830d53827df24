# A recovery without the cluster's backup reused a generation

Found by an independent test of the operator's tools, by a model.

## How it showed

A cluster that release 0.1.0 had recovered lost etcd and its cluster backup. `metadata recover --force` took generation 1 again, and every log
server refused that etcd.

## Cause

The generation was derived from the number of identity objects, which 0.1.0 did not write.

## Fix

It is also at least that of the log epochs in the databases' backups, which this step reads anyway. That alone passed
the new test but not the original script, in which no database had been backed up since the first recovery. So each controller term of a
recovered cluster also stores the empty object `metadata/generations/<number>`. The epochs remain for a store that only 0.2.0 has used.

## Tests

`test_recovery_takes_a_new_generation_after_one_without_an_identity_object` in `tests/faults/test_recovery_with_damage.py`. It removes an
identity object instead of running 0.1.0.

## Cost

One upload for each term in a cluster that has been recovered.
