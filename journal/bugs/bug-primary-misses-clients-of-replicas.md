# A primary disabled full-page images that a replica's stock client needed

**Found by** an independent test of the compute, by a model. The first case is fixed, and the second is open.

A primary learns of a replica's backups and physical clients from a lease, which it polls every 30 s.

## A reset after the backup

**Symptom.** The manual has `ALTER SYSTEM SET full_page_writes = on` precede a base backup of a replica. A `RESET` right after the backup disabled images for 23 s, until the next poll. Nothing refuses that WAL to a standby from the backup,
which then cannot repair a page that a power loss tears.

**Fix.** A stored value of the setting counts as a client, from the reload that applies it. Images thus last for the retention window after the `RESET`, as after any backup.

**Test.** `test_reset_of_the_stored_setting_keeps_images_for_backups_of_replicas` in `tests/compute/test_page_images.py`.

## A replica of release 0.4.0

**Symptom.** A stock standby streamed from a replica of release 0.4.0, whose primary had been upgraded. Once the log had released the WAL of the primary's start, the primary disabled images. The standby continued without an error.

**Cause.** That replica takes no lease for its clients.

**Remedy.** Upgrade such a replica before its primary, or within the retention window. Clients of `wal serve` of release 0.4.0 are safe.

**Test.** None, because it needs the program of release 0.4.0.
