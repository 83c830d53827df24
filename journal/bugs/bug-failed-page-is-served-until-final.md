# Another replica serves a failed page until the finding is final

Known from the design of [read leases](../read-leases.md), and shown on real processes by a model. **Open.** It takes a bug in redo.

## How it shows

A shard quarantines a version, and answers `unavailable` with the cause. Another replica, a sealed ancestor or a branch still returns that version, normally for up to one renewal of 2 s after the finding's commit.
If the finder crashes before that commit, every replica returns it until the evidence is checked again. No replica returns it after any has answered `corruption`.

## Why no fix is possible within the fault model

Take a finder F and another replica R of the version, and two runs. In the first, F's check fails, and F crashes or is cut off before it has sent anything. In the second, that happens just before
the check, and the version is right. R receives the same messages in both. It must serve the second, because the fault model tolerates the loss of F. So it serves the first, unless it has the evidence itself.

It cannot always have it. An audit's finding has no record in the log. A sealed shard and a branch need the replay of other shards, and a branch that waited for its ancestors would stop with them.
A secondary of the same shard could refuse until it has replayed and checked the whole committed log. That needs a majority of the log for each read, and closes only that case, so it was not built.

F therefore does what is possible: it withholds `corruption` until every lease from before the finding has ended.

A second model has checked the argument. It holds for a replica that lacks the evidence; for a secondary of the same shard, the gap is a choice of cost.

## Test

`test_branch_refuses_a_version_whose_finding_is_pending` in `tests/faults/test_evidence_of_ancestors.py` is expected to fail.
