# A disk that was marked lost displaced its replacement

Found by an independent test of the operator's tools, by a model.

## How it showed

log-1 was marked lost and replaced. Its former machine booted later, and registered under the name. The replacement's disk
was then taken for lost, and with another follower down, appends stopped.

## Cause

The lost flag belongs to a name's current disk, so the replacement erased it.

## Fix

The registration that replaces a lost disk records its UUID in etcd, and that disk's registration is refused. Disks that were
not marked lost can still return, as after a boot without a mount. A list in the server's record would have changed two
formats.

The first fix kept these keys only in etcd, so the disk was accepted again after `metadata recover`. That was shown by
an independent test of the durability and mount fixes, by a model. Each backup of the cluster now first stores an empty
object for each key, and a recovery restores the keys before any node can register. It also records a lost disk whose
replacement first registers during the recovery.

## Tests

`tests/faults/test_node_replacement.py` and `tests/faults/test_lost_disk_after_recovery.py`.

## Cost

One etcd key and one object for each replaced disk, and one read of etcd for each backup of the cluster.
