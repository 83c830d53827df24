# After an upgrade, a sealed shard serves a page that 0.2.1 had failed just before a kill

Found by the independent test of [read leases](../read-leases.md), by a model. Fixed from the activation of version 8 on, and open before it.

## How it shows

With the programs of release 0.2.1, a shard has a wrong version and splits, and the log gets the page's true image. A read of the old LSN
returns `corruption`, and all nodes are killed at once. The first read after the upgrade:

| Upgrade to | Result |
|---|---|
| 0.3.0 | The wrong page |
| Version 8, not activated | The wrong page |
| Version 8, directly after `version activate 8` | The wrong page, under the lease from before the activation |
| Version 8, 11 s after the activation, or after a restart that follows it | Refused |

Each row ran once with that kill, and once with a kill before any shard had replayed the image. The results were equal.

## Cause

Release 0.2.1 commits no finding, and the sealed shard's manifest lacked the failure. Its closed children replay nothing after the restart.

## Fix

A sealed shard [makes its successors check their evidence](bug-sealed-shard-ignores-idle-successor.md) before it uses a lease.
That needs the commit LSN in a grant, and a request that nodes of 0.3.0 do not know, so it starts with version 8.

## What remains

The time until one lease after the activation. A check at version 7 would have to refuse every sealed shard whose successor or log replica still runs
0.3.0, or to skip those. The second would close this case, where all nodes have the new program, and was not built.

A second look found no way within version 7 either. Until the activation, nodes may exchange only the messages of 0.3.0, since any of them can be rolled back. Of those, a read of the same key at the log's end makes a successor check its
evidence. That needs the leader and the successor for each read, which is [the bug](bug-sealed-shard-needs-successors.md) that read leases ended. And a sealed shard that still runs 0.3.0 serves the page in any case.

## Tests

`tests/compatibility/test_sealed_shard_after_upgrade.py` starts the stored cluster of 0.2.1, and leaves evidence in the log of closed children alone.
Its case without the activation is expected to fail. No test runs the programs of 0.2.1.

The expected failure passed in one run of CI, and then in 5 of 30 runs under load. The test killed the shard servers a moment after the split, and a child opened at their restart
and found the evidence. The unfinished move of the right child is the likely reason. The test now waits until no shard is open before the kill: 40 of 40 runs of each case gave the same result.
