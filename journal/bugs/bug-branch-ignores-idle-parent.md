# A branch serves a version that the log of its idle parent contradicts

Found by an independent test of [a related fix](bug-sealed-shard-ignores-idle-successor.md), by a model. **Open.**

## How it showed

Parent and branch shared a wrong version, which takes a bug in redo. The parent's shard closed, and its log then got the page's true image. 30 s later the branch
still served the version, and its `scrub` passed. A read of the parent ended it.

## Cause

A closed shard replays nothing, so nobody makes the finding. A branch's lease covers only its own log.

## Options

| Option | Objection |
|---|---|
| Extend the branch's lease to the logs and shards of its ancestors | Each branch stops with any of its ancestors, and thousands of branches ask one shard |
| The controller has the shards of a database with branches check their evidence whenever its log has grown | Bounds the delay only without faults. Not built yet |

## Test

`test_branch_refuses_a_version_that_its_idle_parent_contradicts` in `tests/faults/test_evidence_of_ancestors.py`, an expected failure.
