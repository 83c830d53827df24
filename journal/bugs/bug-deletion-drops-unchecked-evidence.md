# The deletion of a parent drops evidence against the pages of its branch

Known from reading, and reproduced on real processes by a model.

## How it shows

A parent's log has an image that contradicts a shared version, but its shard is closed and has not replayed it. After `database delete`, the branch serves that version for good.

## Cause

Only the parent's shards check its log, and the deletion ended them.

## Fix

The deletion of a database with descendants first sends `CheckEvidenceRequest` to its primaries, and fails with `unavailable` until every failure of a shared version is final. It is then in the descendants' logs.
A client repeats the request.

## Cost

That deletion needs the parent's primaries, and takes 11 s more after a finding.

## Second fix

The check was omitted if the log could not be archived, as on a full store. It needs no upload, so it now runs there too. A parent whose shards cannot replay its log on a full store [stays](bug-full-store-blocks-deletion-of-parent.md) until there is space, or until its branches are deleted.

## What remains

A forced deletion omits the check if the log has no leader. I tried to refuse it then, which makes a parent with a lost log impossible to delete, and fails `ParentWithoutLeaderIsDeletedIfTheLayersOfItsBranchAreIntact`.
The controller cannot tell a lost log from one whose servers will return: a log can stop for good while all its servers are up, and `node mark-lost` is meant for one disk of a log.

Release 0.3.0 lacks the request, so the check needs version 8. `--from-archive` still loses a finding if it and its evidence were only on the lost disks: no trace of either exists.

A second reader, a model, agreed for the lost disks: the store equals that of a log which ended before the evidence, and whose pages must be served. Without a leader, only the refusal has failed.
A check of the entries in the archive and on the surviving replicas needs no leader; it would be a new way to replay a log, and was not tried.

## Tests

`test_evidence_in_the_log_of_a_deleted_parent_reaches_its_branch` and `test_deletion_on_a_full_store_checks_the_evidence`. `test_forced_deletion_without_a_leader_checks_the_evidence` is expected to fail.
