# The manual misdescribed the release of a running mount's lease

**Found by** an independent test of the durability and mount fixes, by a model.

**Symptom.** After `database release-lease --holder` of a running mount, 600 s remained. After the unmount, 86,400 s did. The
manual said that a release "takes effect after an unmount".

**Cause.** Each renewal, also the last one, restores the whole duration. That is
[intended](bug-release-ends-lease-of-mount.md), and the sentence meant a release that is issued after the unmount.

**Failed attempt.** A release that survived renewals ended the lease at the unmount, and failed
`EndedLeaseLastsUntilItsRenewalDeadline`. With it, a mistaken release makes an overlay's writes useless, which is worse than
history that is kept for a day.

**Fix.** The behavior is unchanged, and the manual now describes it.

**Test.** `tests/mount/test_lease_release.py`, which also passed before. No cost.
