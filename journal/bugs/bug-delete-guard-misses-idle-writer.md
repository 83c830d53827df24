# `database delete` missed an idle writer

Found by an independent test of the operator's tools, by a model; two more cases were known from [the guard's
design](../operator-safety.md).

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

The check is still not atomic with the deletion. A writer that arrives between them is in the position of one that arrives just
after the deletion.

## Tests

`tests/admin/test_delete_guard.py`.

## Cost

Two lookups for each append, and four small requests a second for each follower. A follower blocks an unforced deletion even
while its source is down.

## Idle writers of the libraries

With an open Python writer, a restart of the leader, and no append after it, the deletion still succeeded. A blocking library runs only
during its calls, so nothing replaced the closed connection.

A log server could store that a writer was connected when it stopped. It could never learn that this writer has exited since, so
deletions after a restart would need `--force`. Instead, both blocking libraries announce their writers as a follower does, from a thread with
its own connections. The first announcement comes after 250 ms, so a short-lived writer opens none. They end when the writer fails or is destroyed.

That costs a thread, a connection and four requests a second: for each C++ writer, and in Python for each client and leader. A
program on the asynchronous client calls `announce_writer` itself. Writers of 0.2.0, and paused processes, are still missed after a restart.
`tests/admin/test_command_guards.py` and `test_delete_guard.py` have the tests.
