# An overlay mounts in an outage although its lease was released

**Found by** a model that read the code, and then reproduced.

**Symptom.** After an unmount and `database release-lease`, the overlay mounted while the controllers were down. Nothing retained its LSN, so retention could
pass it before the mount's first renewal.

**Cause.** The overlay's [record of the lease](bug-remount-refused-in-outage.md) did not know of the release.

**Fix.** `database release-lease` removes the record if the holder names an unmounted overlay of that database and LSN on the same host.

**Still open** for a release from another host or through the API, without access to the directory, or with a shortened holder. Only a controller knows of those.
Recording no more than a release leaves would refuse every mount in an outage after an orderly unmount. Remove the file `lease` after such a release.

**Test.** `test_remount_with_released_lease_is_refused_without_controller`; its case `other_host` is expected to fail.

**Cost.** None.
