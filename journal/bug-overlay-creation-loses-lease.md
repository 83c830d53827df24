# A mount lost its lease while it created the overlay

**Found by** an independent reading of the mount, by a model.

**Symptom.** With a short `--lease-duration` and a slow `syncfs`, the lease expired before the first mount. Retention could then pass the LSN. The overlay had no writes yet.

**Cause.** The creation of the directory and the forks, and the final sync, ran on the event loop, which renews the lease.
The [fix for exports](bug-stalled-export-loses-lease.md) had left them there, because the default lease lasts a day.

**Fix.** They run on the thread pool. Opening the overlay and writing its small lease record remain on the event loop.

**Test.** `tests/mount/test_stalled_creation.py`.

**Cost.** None.

`tests/mount/test_stalled_lease_record.py` replaces the lease record by a FIFO, which blocks the event loop, and is expected to fail.
