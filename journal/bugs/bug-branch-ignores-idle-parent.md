# A branch served a version that the log of its idle parent contradicted

Found by an independent test of [a related fix](bug-sealed-shard-ignores-idle-successor.md), by a model. Fixed from the activation of version 8 on.

## How it showed

Parent and branch shared a wrong version, which takes a bug in redo. The parent's shard closed, and its log then got the page's true image. 30 s later the branch
still served the version, and its `scrub` passed. A read of the parent ended it.

## Cause

A closed shard replays nothing, so nobody made the finding. A branch's lease covers only its own log.

## Fix

2 s after the log of a database with descendants has grown, the controller has its primaries check their evidence, and repeats that until every failure is final. It does the same after the creation
of a branch and at the start of a term, because its predecessor can have missed the last growth.

| Option | Why not |
|---|---|
| Extend the branch's lease to the logs and shards of its ancestors | Each branch stops with any of its ancestors, and thousands of branches ask one shard |
| Wake the parent's shards from its log | The log servers do not know the branches, and a finding needs the controller anyway |

The branch serves the version [until the finding is final](bug-failed-page-is-served-until-final.md), and so for as long as no controller is active or the parent's shards are down.

## A controller that missed the growth

An independent test of this fix, by a model, paused the controller for 3.2 s, which did not end its term. The branch then served the version until the test ended, 20 s later.
A leader reports its log for only 3 s after a commit, so no later ping showed the growth. After 1.5 s without a reply of a log worker, the controller now checks each database with descendants
whose log that worker leads. Repeating a report until it is acknowledged would have changed a message.

## Tests

`test_branch_refuses_a_version_that_its_idle_parent_contradicts`, `test_paused_controller_has_the_idle_parent_check_its_evidence` and `test_next_controller_has_the_idle_parent_check_its_evidence` in `tests/faults/test_evidence_of_ancestors.py`.
The three tests of [a parent's deletion](bug-deletion-drops-unchecked-evidence.md) now hold this check with a hook, since it would otherwise race with the one that they test.

## Cost

While its log grows, a database with branches keeps its shards open, gets one request for each shard every 2 s, and checks its evidence without the background rate limit.
A takeover opens the shards of every such database once, 16 databases at a time, and a gap in a log worker's replies opens those of the databases that it leads. None of this was measured.
