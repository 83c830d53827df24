# `restore --time` calls a shard's replayed LSN the whole log

Found by an independent test of the operator's tools, by a model.

## How it shows

An idle database gets two commits, which its closed shards do not replay. All log servers then stop, or two stop and the third
restarts. `restore --time` with a time between those commits fails after 5 s with a final error, although `commit_lsn` is 0/3016C08:

```
invalid argument: the log has no commit after time='...', so it may be incomplete up to that time; the latest is at '...'.
Use --lsn 0/3016B38 to restore the whole log
```

The log has such a commit, and a restore to the advised LSN lacks both acknowledged commits. A fault must only delay a call or fail
it with a transient error. `mount --time` uses the same code.

## Cause

Without an answer from the leader, `find_log_end` returns the position of the control page's shard. That is only a lower bound, but
`RestoreTarget::resolve_lsn` passes it to `find_lsn_of_time` as the log's end.

## Fix

Without the log's status, the lack of a later commit is `kUnavailable`, without advice. So is a replayed LSN before the end of the base backup.
A later commit that has been replayed still decides the restore, because no record after it can change the result.

## Test

`tests/restore/test_time_without_leader.py`.

## Cost

Without a leader, the status pages are read once more.
