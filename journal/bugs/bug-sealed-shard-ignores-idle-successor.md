# A sealed shard served a page that the log of its idle child contradicted

A regression of [read leases](../read-leases.md), which their independent test had found and the fault model then excluded. An independent test of
suspected bugs, by a model, reproduced it. Fixed.

## How it showed

A shard had a wrong version, split, and its children closed. The log then got the page's true image. 30 s later the sealed parent still
served the wrong version, and `restore` exited with 0. Release 0.2.1 refused both.

## Cause

A read lease brings the findings that the log has. A closed child replays nothing, so nobody made the finding.

## Fix

A grant now has the log's commit LSN. A sealed shard uses a grant only after each later shard of its range has replayed the log and checked its
evidence up to there. The reply has the failures that are not final yet, because the grant can precede their commit. A successor that has
answered for an LSN is not asked again, so a database without new WAL needs no successor.

| Option | Why not |
|---|---|
| Keep the successors of a sealed shard open, or wake them at each append | Bounds the delay only without faults, and the first read after a restart would still be wrong |
| Ask the successors for each read, as 0.2.1 did | A round trip for each read during a cutover, and no read while a successor fails over |
| Let the sealed shard read the later log itself | Up to a whole retention window of log |

The check would have made cached reads depend on the object store again, for a successor that has not loaded its manifest. So a manifest without
a quarantine and without unchecked evidence again has the leading zero in its name that release 0.2.1 used, and that 0.3.0 ignores. A field in
the pointer would have changed four stored formats.

I first took the LSN from the end of the best log among the replies. That can be uncommitted, and sealed shards would have stopped while
their log has no leader.

An independent test of the fix, by a model, found two regressions. One unrepairable block with a later image of its page, or one image whose check needed
the object store in an outage, denied the sealed shard its lease, and so all of its pages. A successor that has replayed the log but cannot check all of it now
says so, and the sealed shard then asks it for the keys of each read. A list of the blocked keys in the reply would save those requests, but a successor
that has not finished its scan does not know them.

The same test found [a sibling](bug-branch-ignores-idle-parent.md).

## Tests

`tests/faults/test_evidence_of_successors.py` reads at once after the evidence, below a split and below a split and a merge.
`ReadLeaseTest.SealedShardWaitsForASuccessorThatHasNotReplayedTheLog` covers the refusal and its end. `spec/successor_check.pml` is the model; it has one key, so a check for a read is its check too.

## Cost

While the log grows, an open sealed shard sends one request to each open-ended successor every 2 s, and its first read waits for their replay.
If a successor cannot replay its log, the sealed shard's reads stop after 8 to 10 s. The check starts with the activation of version 8.

In an outage of the object store, a cached page is refused while a later image of it cannot be compared; release 0.3.0 served it unchecked. The same holds for a cached FSM leaf and the images of its heap pages,
for which `tests/faults/test_fsm_read_with_uncached_evidence.py` has an expected failure. `test_sealed_read_with_uncached_evidence.py` has that for a split.
Its first versions passed, because the children shared the parent's page cache, or fetched the blocks from its server.

An open sealed shard still serves the version for up to one lease after the evidence, as every other replica does until a finding is final.
