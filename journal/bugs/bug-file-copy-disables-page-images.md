# A file copy of a compute ran a stock server without full-page images

**Found by** an independent test of the compute, by a model. Fixed before any release.

**Symptom.** After `pg_backup_start` and `cp -r` of the mount point, the copy had `full_page_writes = off` in a file that its `postgresql.conf` includes. A stock server on it could not have repaired a torn page.

**Cause.** The compute's generated settings are in `pg_stat_tmp`, which `pg_basebackup` omits and other tools copy. `cp` read that file before the first shared catalog, whose opening enables images. `tar` used the other order.

**Fix.** A listing of the directory omits the three generated files. That also keeps the read-only setting of an exceeded size limit out of such a copy.

**Test.** `test_copy_of_the_files_does_not_disable_images_on_a_stock_server` in `tests/compute/test_page_images.py`.
