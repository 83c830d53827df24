# The package's removal leaves computes enabled

Found by an independent test of upgrades and operations, by a model. Fixed.

**Symptom.** After `systemctl enable pagestore-compute@shop` and `prerm remove`, the link in `multi-user.target.wants` remained. After a later installation and
a reboot, that compute would fence the running one.

**Cause.** `deploy/debian/prerm` stops `pagestore-compute@*`, but disables only the other units.

**Fix.** It also disables the template `pagestore-compute@.service`, which stands for all instances.

**Test.** `test_removal_disables_the_compute_units` in `tests/package/test_removal_script.py`.
