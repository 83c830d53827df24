# The package's removal leaves computes enabled

Found by an independent test of upgrades and operations, by a model. **Open.**

**Symptom.** After `systemctl enable pagestore-compute@shop` and `prerm remove`, the link in `multi-user.target.wants` remained. After a later installation and
a reboot, that compute would fence the running one.

**Cause.** `deploy/debian/prerm` stops `pagestore-compute@*`, but disables only the other units.

**Proposed fix.** Add `systemctl disable pagestore-compute@.service`.

**Test.** `test_removal_disables_the_compute_units` in `tests/package/test_removal_script.py`, an expected failure.
