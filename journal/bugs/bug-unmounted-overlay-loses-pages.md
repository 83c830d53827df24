# An overlay loses its unfetched pages after its lease has expired

**Found by** reading, by a model. Reproduced. **Open: no fix is possible.**

**Symptom.** An overlay without `--copy` stays unmounted for longer than `--lease-duration`, and retention passes its LSN. `mount` then fails. With `--local-only`, its writes are readable, and other pages fail with `EIO`. No wrong page is returned.

**Cause.** The cluster has dropped the history.

**Proof.** The manual discards a clone by the deletion of its directory, and a machine can be lost with its overlays. Neither sends anything to the cluster, so it cannot tell a discarded overlay from an unmounted one.
It either keeps the LSN of both forever, so that one discarded clone of any `read` token stops retention and fills the store, or it drops both after some time.

| Option | Objection |
|---|---|
| Copy the remaining pages at the unmount | Does not cover a kill, and takes as long as `--copy` |
| Copy all pages before the first write | That is `restore` |
| A branch for each overlay | It keeps only one state, but also forever, and needs `cluster-admin` |

**Second reading, by a model.** The proof holds, as long as a clone may be discarded without a command and retention must be bounded.

**Test.** `test_overlay_mounts_after_expiry_of_lease` in `tests/mount/test_lost_history.py` is expected to fail. `test_local_pages_are_readable_after_expiry_of_lease` checks the errors.
