# `database delete` missed an idle writer

Found by an independent test of the operator's tools, by a model; two more cases were known from [the guard's
design](operator-safety.md).

## How it showed

`wal follow` was connected and idle, and the log server at which it had opened its writer was drained. `database delete`
succeeded without `--force`. It also missed a writer whose first leader had restarted, and a follower that had received no
record.

## Cause

Only the present members of the log were asked, and only about the connection that had opened the writer.

## Fix

The controller now asks every log worker. The command cannot, because an `admin` token may not list the servers. A worker
records each connection that carries a writer's request. A follower also announces itself to the leader four times a second,
so it is found before its first record and after a failover. The connections are checked again at the end of the guard's
second.

An idle writer of a library whose server has restarted has no connection, and sends nothing, so no check can find it. The
check is still not atomic with the deletion. A writer that arrives between them is in the position of one that arrives just
after the deletion.

## Tests

`tests/admin/test_delete_guard.py`.

## Cost

Two lookups for each append, and four small requests a second for each follower. A follower blocks an unforced deletion even
while its source is down.

## Still open

With an open Python writer, a restart of the leader, and no append after it, `database delete` succeeds without `--force`.
`tests/admin/test_command_guards.py` has the expected failure.
