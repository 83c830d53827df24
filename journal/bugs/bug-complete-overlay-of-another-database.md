# A complete overlay was mounted under the name of another database

**Found by** an independent test of the durability and mount fixes, by a model.

**Symptom.** An overlay of `shop` had finished `--copy`. `mount payroll` with that overlay and the same `--time` served
`shop`.

**Cause.** A regression of the fix that lets an overlay mount after its LSN or database is gone. That path, and
`--local-only`, skipped the cluster and thus the comparison of identities. The description had no name to compare.

**Fix.** Version 2 of the description has the name. For a complete overlay, the command asks the cluster for the database's
ID and system identifier, which needs no retained LSN. If the cluster has no such database or does not answer within 5 s, and
with `--local-only`, it compares the name. The name alone would accept a recreated database or another cluster's, and refuse
one that a recovery has renamed. The cluster alone would undo the earlier fix.

An overlay of version 1 has no name. Unless the cluster confirms it, it needs `--local-only`, which then cannot check it.

**Test.** `tests/mount/test_overlay_origin.py`.

**Cost.** A format version, and up to 5 s for the mount of a complete overlay during an outage.
