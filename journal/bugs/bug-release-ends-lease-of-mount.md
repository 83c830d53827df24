# `release-lease` ended the lease of a running mount

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

Two clones were mounted at one LSN. One was discarded, and the operator released its lease. With a window of 5 s, retention passed
the LSN 1.3 s later. The other clone got `EIO` for each page that it had not fetched, and its overlay never mounted again.

## Cause

Leases were keyed by LSN alone. The manual said that a running mount "renews its own", but it does so every 5 minutes, and a release
requests a retention round at once.

## Fix

A lease is keyed by LSN and holder, and a release ends one holder's lease. A mount's holder is `mount:HOST:PATH`. A holder states
whether it will renew. If so, a release only shortens the lease to two renewal intervals after the last renewal, so even a release
that names a running mount by mistake loses nothing. The last renewal, at the unmount, withdraws that statement.

| Option | Result |
|---|---|
| Renew every few seconds | Only narrows the race, and does nothing for a stopped overlay of the same LSN |
| A grace period without holders | Protects running mounts, but not stopped ones |
| Without `--holder`, end the only lease of the LSN | A repeated release would end a second holder's lease |
| A random holder in the overlay | A new overlay format. A copy of the overlay would share the lease, and after the directory is deleted nobody knows its holder |
| Host and path as the holder | Chosen. No state, and an operator can read it |

Clones of one LSN used to share one of the 256 leases. To keep accepting them, that limit now counts LSNs, and a second one of 1,024
counts leases. The short leases of commands share one holder and count separately, so long leases cannot displace them.

## Tests

`tests/mount/test_leases.py`, and `RetentionRulesTest` in `src/controller/retention_test.cc`.

## Cost

Version 3 of the database record, and message types 83 to 85. The lease of a discarded mount needs `--holder`. Leases that an earlier
version has stored or requests have no holder, so such a mount is protected only once the new program has mounted it.
