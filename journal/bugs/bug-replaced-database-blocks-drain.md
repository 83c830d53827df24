# A drain waits for the deletion of a `NAME-lost-ID`

Open. It remains of [the unready log servers](bug-replaced-database-blocks-node-wait.md). Reproduced on real processes by [an independent test of that fix](../independent-tests-of-fixes.md), by a model.

## How it shows

After `--from-archive`, `node drain` of a log server of `NAME-lost-ID` moves all other replicas, and then waits. By the code, it fails after 15 minutes with `has kept replica_count=1`.
`node remove` is refused too. Neither names the database. The drain returns once that database is deleted.

## Cause

A member leaves a log only after a leader has confirmed its replacement, and that log elects no leader.

## Options

Both were rejected by reading, and neither was built.

| Option | Objection |
|---|---|
| The controller drops the member without a leader | The remaining members are empty, and could elect a leader of an empty log. The former disks could no longer bring the unarchived commits back |
| The drain omits the replica from its count | It would declare a disk expendable that can have the only copy of the unarchived commits, and `node remove` would still refuse |

## Test

`test_drain_returns_beside_a_replaced_database` in `tests/faults/test_successors.py`, an expected failure.
