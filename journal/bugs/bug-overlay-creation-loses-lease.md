# A mount lost its lease while it created the overlay

**Found by** an independent reading of the mount, by a model.

**Symptom.** With a short `--lease-duration` and a slow `syncfs`, the lease expired before the first mount. Retention could then pass the LSN. The overlay had no writes yet.

**Cause.** The creation of the directory and the forks, and the final sync, ran on the event loop, which renews the lease.
The [fix for exports](bug-stalled-export-loses-lease.md) had left them there, because the default lease lasts a day.

**Fix.** They run on the thread pool. The first fix left the opening of the overlay and the write of its lease record on the event loop, and a stalled disk
still ended the lease there. The opening now runs on the pool too, and [the record is deleted](bug-released-lease-stays-recorded.md).
The mount call itself stays on the loop's thread: the threads of FUSE need a signal, and would inherit the pool's blocked ones. It writes nothing to the disk.

**Tests.** `tests/mount/test_stalled_creation.py` and `test_stalled_lease_record.py`.

**Cost.** None.
