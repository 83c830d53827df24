# After a recovery, the release of one lease ended another

Found by an independent test of the operator's tools, by a model. Fixed.

## Symptom

A lease of 2 h held the retention LSN, and one of 1 h a later LSN. After `metadata recover` and the release of the first, the LSN of
the second was "too old" within 10 s.

## Cause

Leases of up to an hour are not in the backup. A recovery replaces them by one lease of an hour at the retention LSN, and a release
erased every lease of its LSN. The coincidence is the usual case, because the oldest lease is what holds the retention LSN.

## Fix

The replacement has the [holder](bug-release-ends-lease-of-mount.md) `recovery`. The other option, a backup before every lease, would
make each `restore` write to the object store every 5 s, and wait for it in an outage.

## Test

`tests/faults/test_lease_recovery.py`.

## Cost

None beyond that of holders. `database retention` lists the replacement, and not the short leases that it covers.
