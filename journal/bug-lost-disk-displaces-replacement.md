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
formats. It would also survive `metadata recover`, which these keys do not: after a recovery such a disk is accepted as an
old one.

## Tests

`tests/faults/test_node_replacement.py`.

## Cost

One etcd key for each replaced disk.

## Still open

After `metadata recover`, the former machine registers and takes the name from its replacement.
`tests/faults/test_state_after_faults.py` has the expected failure.
