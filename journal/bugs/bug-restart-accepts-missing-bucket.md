# A node restarts with a nonexistent bucket

Found by an independent test of the fixes for dependency outages, by a model. Fixed; no release had it.

## How it shows

A registered node restarts with a misspelled bucket in `--object-store`. It runs, and `node wait` exits with 0, so a rolling restart
can spread the mistake to every node. With a wrong prefix in the right bucket, the node exits.

## Cause

So that a node can restart during a key rotation, `verify_object_store` in `src/metadata/node_registration.cc` takes every error
except a missing object for an outage. That includes `NoSuchBucket`.

## Fix

Of the refusals, only status 403 is an outage at a restart. A missing bucket or an untrusted certificate ends the node again, which
`test_secrets_stay_out_of_logs_arguments_and_metrics` also requires.

## Tests

`test_restart_with_nonexistent_bucket_exits` in `tests/faults/test_restart_in_outage.py`.
