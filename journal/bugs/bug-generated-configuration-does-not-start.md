# The generated configuration did not start

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

For a source with Debian's layout and 64 MB segments or 11 replication origins, the restored server failed on `min_wal_size`
or `max_replication_slots`.

## Cause

Only the parameters of `pg_control` were written, and these two requirements come from other data.

## Fix

The restore compares the effective values of its configuration files with the segment size and the number of origins, and
raises those that are too low, also `max_wal_size`. Writing them only into a generated file would have missed sources that
have them on the command line.

## Tests

`test_generated_configuration_starts` in `tests/restore/test_configuration.py`.

## Cost

None.
