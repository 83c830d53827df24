# The writer of a branch made pages of its parent and siblings unreadable

Found by a review of the design, by a model, and reproduced with a token that could only write to the branch. Fixed.

## How it showed

One `FPI_FOR_HINT` record in the branch had an image that differed from the inherited page. The parent and a sibling then refused that page with
`corruption`, also after the branch was deleted.

## Cause

The controller committed a finding to every relative that had the accused version, whoever had supplied the evidence.

## Fix

A finding applies only to its database and that database's descendants. Evidence in shared history still reaches every database that has
the version: it is in the log of an ancestor, which checks it and passes it down.

For the other relatives, the controller logs `finding_not_shared`, raises an alert, and lists the key in their `scrub` until the branch is
deleted. `pagestore verify` then compares that database with a replay of its own log.

My first rule passed a finding upwards if its `last_lsn` was in the shared history. I then found four ways in which a branch's token causes
such a finding:

- A finding that a descendant inherits is cut at the branch point, and that descendant reports it again at each start.
- Evidence against a page of a copied database also quarantines the source, at the LSN of the copy.
- Retention quarantines an FSM key that it cannot resolve at its target LSN, which can be below the branch point.
- The scope `admin` reports the findings of `audit`, with any LSNs.

Each could be closed, but no list of them could be shown to be complete. The direction needs no such list.

The reports were first kept in the controller's memory. An independent test of the fix, by a model, restarted it, and `scrub` passed. They are now in etcd;
after a recovery of etcd, the branch's shards repeat them when they open.

## What remains

- A relative does not rebuild the accused version by itself. If the branch's evidence is true, the relative serves the version until its own log
  contradicts it, as it would without that branch.
- Quarantines that release 0.3.0 has passed upwards stay until the page's next image.

## Tests

`tests/security/test_branch_evidence.py`, and `BranchTest.FindingOfABranchReachesOnlyItsDescendants`.
`BranchTest.FindingReachesExactlyTheDatabasesThatHaveItsVersion` required the former direction, and now starts its finding in the parent.

## Cost

None.
