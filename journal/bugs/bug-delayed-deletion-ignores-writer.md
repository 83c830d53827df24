# A delayed `database delete` deleted a database under a new writer

Found by [an independent test of the core](../independent-test-of-core-2.md), by a model. It is a sibling that [an earlier fix](bug-parent-deletion-loses-branch-pages.md) missed.

## How it showed

etcd stopped half a second after the start of `database delete`, without `--force`. The check for a writer passed, because it needs no etcd. A writer then opened the database and
committed, which needs none either, in one case after the command had failed. When etcd returned, the database was deleted.

A paused shard server had the same effect, if the only branch of the database was deleted during the wait.

## Cause

The controller repeated the check only if it had waited for branches in the same request. And every check preceded the transaction, which is retried for the whole outage.

## Fix

The log decides. For each unforced deletion, the controller:

1. commits an empty transaction, so that an outage which has begun delays the deletion and not the writers;
2. sends `CloseIdleLogRequest`. If no writer is connected and the log ends at the LSN of the command's check, the leader refuses writers for the rest of its epoch;
3. deletes the record, on the condition that the log still has that epoch.

Only a later epoch accepts writers again, and it needs a change of the same record. So etcd orders the two, and no commit follows the check of a deletion that takes effect.

Nothing is stored, and nobody has to withdraw the request. After 2 s, a closed leader reports that it needs a successor, to which controllers of every release respond. A leader that
restarts gets a new epoch anyway. `--force` skips the first two steps and the condition.

| Rejected | Why |
|---|---|
| An intent in etcd, a check, and a second transaction | An outage can begin between the check and that transaction |
| A log entry that closes the log | It needs a format, a withdrawal that survives the controller, and an order between late requests and withdrawals |
| Stop the leader at once | Readers would fail with the writers in an outage of etcd |

## What remains

- The command of 0.3.0 sends the same request with and without `--force`, and repeats it without any state. A controller that refused it under a writer would refuse `--force` too.
  Only the unforced command sends `GetWriterStatusRequest` first, so a controller could recognize it on the same connection, but not after a reconnection or a change of the controller. That partial guard was not built.
  `DeletionTest.WriterThatArrivesDuringOutageOfEtcdPreventsDeletionByEarlierRelease` sends its requests, and is expected to fail.
- A leader of 0.3.0 is only checked, after the first step. An outage that begins between that check and the transaction still has the effect.
- Before version 8 is active, the command sends the old request beside a controller of 0.3.0, or with a token of one database. `tests/compatibility/test_deletion_before_activation.py` has the expected failure for the token.

These cases ended with version 9, which works with no program of 0.3.0 and always has version 8 active. Their expected failures are deleted.

## Tests

`DeletionTest` in `src/controller/deletion_test.cc`, and `tests/admin/test_delete_guard.py`.

## Cost

An unforced deletion takes one more transaction and one more search for writers, which waits for a paused log server. If etcd fails after the first step, or all controllers fail after the second, the database accepts no
writer until they return. If the deletion has then not taken effect, the log changes its leader.
