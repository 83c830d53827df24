# An overlay mounts in an outage although its lease was released

**Found by** a model that read the code, and then reproduced.

**Symptom.** After an unmount and `database release-lease`, the overlay mounted while the controllers were down. Nothing retained its LSN, so retention could
pass it before the mount's first renewal.

**Cause.** The overlay's [record of the lease](bug-remount-refused-in-outage.md) did not know of the release.

**First fix.** `database release-lease` removed the record if the holder named an unmounted overlay on the same host. That missed a release from
another host or through the API, without access to the directory, or with a shortened holder. Only a controller knows of those.

**Fix.** The record is deleted, with 130 lines that kept it. A mount needs a grant from a controller, or `--local-only`. A file `lease` of release 0.2.1 is ignored.

**Tests.** `tests/mount/test_remount_in_outage.py`.

**Cost.** During an outage of the controllers, or of the object store if the lease exceeds an hour, a stopped overlay gives only its local pages.
A running mount is not affected.
