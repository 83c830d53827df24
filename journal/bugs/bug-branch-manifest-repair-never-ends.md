# The repair of a branch's manifest without its backup never ends

Found on real processes by an independent test of shards, by a model.

## How it shows

A branch's manifest and its metadata backup are damaged, while all logs are complete. Every read of the shard fails with `unavailable`.

## Cause

The rebuild read findings from entry 1, which no branch has. That error alone hid a wrong answer: the replay before it had ended at LSN 0 for an unwritten branch, and had kept the ancestor's indexes for a written one.

## Fix

The rebuild replays the ancestors' logs up to the branch point into inherited layers with their `origin`, and then the branch's own log. It also reads the findings of every ancestor's whole log, since only the lost manifest had those
from before the creation. If one of these logs is incomplete, reads fail with `corruption`. Always answering so would have been three lines, but gives up data that the logs have.

## Tests

`ManifestWithoutBackupIsRebuiltFromTheLogsOfAllAncestors` and `RebuiltManifestKeepsAFindingThatOnlyTheParentHasLogged`.
