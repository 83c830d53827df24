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

## What remains

The check is omitted if the log has no leader or cannot be archived, because a lost log and a full store must permit a deletion. Release 0.3.0 lacks the request, so it needs version 8.
`--from-archive` still loses a finding if it and its evidence were only on the lost disks: no trace of either exists.

## Test

`test_evidence_in_the_log_of_a_deleted_parent_reaches_its_branch`.
