# Leases above an hour timed out on a slow object store

Found by an independent test of these fixes, by a model. It was a regression.

## How it showed

With 40 ms for each S3 request, `database lease` failed after 30 s. Release 0.2.0 worked with 80 ms.

## Cause

Each attempt of the client has 2.5 s, extends the lease, and so needed a new backup. The checks of the store's identity and the
[copy of the record](bug-recovery-from-outdated-backup.md) had raised that from 24 requests to about 100.

## Fix

An attempt needs no backup if the stored one has the same window and leases, and no lease ends over 60 s later. A recovery adds those 60 s.
Other changes of the record, such as a busy database's publications, no longer matter.
Answering a repeated request without extending the lease would have shortened a real renewal, which looks the same.

## Tests

`tests/faults/test_lease_with_slow_store.py`, and `test_recovery_does_not_shorten_a_lease_that_was_just_extended`.

## Cost

Each recovery extends the leases above an hour by 60 s. One backup must still fit into the command's 30 s.
