# A branch without an LSN timed out while a shard lagged

A lead of [an independent test of the core](../independent-test-of-core-3.md), by a model. Fixed.

## How it showed

On an overloaded machine, `database branch` timed out after 120 s. That run was not diagnosed. In the simulator, the request timed out
although the parent's shard had published the LSN at which the request was made.

## Cause

An attempt waits 20 s for the shards to publish the branch point, because it holds the lock of the family. The client then repeats
the request, and each attempt chose the end of the log again. So none succeeded while a shard stayed over 20 s behind.

## Fix

The controller keeps the LSN of a failed attempt for 60 s, under the request's token, and the next attempt uses it. It includes all that
was acknowledged before the request. If retention has passed it meanwhile, the attempt chooses the end of the log. So does a new controller.

A longer attempt would have delayed the family's collections and shared findings.

## Tests and cost

`BranchRetryTest`. Its first version passed without the fix, because `hold.shard.replay` holds only the start of a stream.
A branch that needs several attempts no longer has the commits that followed its first one.
