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
program on the asynchronous client calls `announce_writer` itself. Writers of 0.2.0 are still missed after a restart.
`tests/admin/test_command_guards.py` and `test_delete_guard.py` have the tests.

## Paused computes and followers

An independent test, by a model, paused a compute during a rolling restart of the log servers, and the deletion succeeded.

The objection above holds only for a server's own disk. The leader now marks a connected writer in the log's state at the first announcement of a compute or of a follower
that has opened a writer, and removes the mark when it sees the last such connection close. So a writer that exits or is killed blocks nothing, also after a restart. A leader that
has inherited the mark and has heard no announcement reports a live writer, for an hour from its start.

The mark is an empty file among the compute's files, which needs no new format. A field of `LogTail` would have changed the journal, and worked only after `version activate`.
The test is `tests/compute/test_delete_guard_of_compute.py`.

- It costs two log entries for each run of such a writer.
- A writer that ends while no leader can see it, as in a power loss of all machines, cannot be told from a paused one. The deletion then needs `--force` for that hour after each change of the leader,
  or another compute's start and exit.
- A paused writer of the libraries, or a follower that has appended nothing yet, was still missed after a restart. A library's writer stops announcing itself when it fails, so its mark would often outlive it.

The check has since become [atomic with the deletion](bug-delayed-deletion-ignores-writer.md).

## Paused and cut-off writers of the libraries

By reading, the same holds for a library's writer that is cut off together with its former leader, because a log server that does not answer counts as having no connection.
Neither writer can commit between the check and the deletion, but its earlier commits are deleted without `--force`.

| Attempt | Result |
|---|---|
| Set the mark at `AnnounceWriterRequest` too, in `is_periodic_announcement` | A C++ writer that was paused after 2 s was found after a restart of all nodes. One that was paused before its first announcement was still missed. And after a kill of all nodes and of the writer, the deletion was refused without any writer, which recurs for an hour after each change of the leader |
| Refuse while any log server does not answer | Not built. Every deletion would need `--force` while one server is down, and it misses the paused writer |

The first was not kept. A complete form must commit the mark before `open_writer` returns. It then adds an entry at the close of every writer, at a time that the program does not control, and that change was not run against the whole suite.

A later review, by a model, considered the mark in the entry of `open_writer` itself, which needs no further entry. The leader cannot see the end of a writer that closes within 250 ms while its client stays connected.
Its mark would survive the next rolling restart, and plain deletions would then need `--force`. So both libraries would need a request at the close, which a killed program never sends. It was not built.
A second reader, a model, noted that a killed program is no obstacle: its connection closes, which the leader already sees. That led to the fix.

### Fix

From version 8 on, both blocking libraries open with `OpenMarkedWriterRequest`, whose entry stores the writer's epoch as a second mark. A leader that has inherited the mark and has not heard from that writer
reports a live writer, as for a compute. The mark ends with any of these:

- `CloseMarkedWriterRequest`, which a library sends when its writer fails or is destroyed, and repeats to later leaders;
- the close of the last connection on which this leader has heard from the writer, by its opening, an announcement or a successful append;
- the opening of any other writer.

| Rejected | Why |
|---|---|
| Use the mark of computes | The close of a fenced library writer would remove the mark of a paused compute |
| A field in `OpenWriterRequest` | That message is in the public wire protocol |
| A connection for each writer, and no request at the close | A Python client may have thousands of writers |
| Send the close on the C++ caller's event loop | A destructor can run on another thread, or after `exit` has released OpenSSL. The announcer's thread sends it |

**Tests.** `tests/admin/test_delete_guard_of_libraries.py`. Both cases with a paused writer fail without the fix, which also reproduced the case of the silent former leader.
Two tests in `test_memory_of_log_readers.py` took the log's last entry for their append, and now keep their writer open.

**Cost.** One log entry at the end of each such writer. The destructor of a C++ writer needs a connection, and waits up to 1 s. A writer whose program ends before a new leader has heard from it, normally within
250 ms of the election, keeps its mark. So does one whose `open_writer` fails after the entry's commit, if the leader changes while its client is connected. The deletion then needs `--force` for an hour after each change of the leader, until another writer opens.

### What remains

A library of 0.3.0 sends no request at the close, and before the activation a leader may be of 0.3.0. Such writers get no mark, and are missed as before. So are a follower that has appended nothing,
and programs on the asynchronous client that do not ask for the mark. `test_paused_writer_is_found_before_the_activation` is expected to fail.

An independent test of this fix, by a model, showed that `wal append` is such a program. If it is paused after its first commits, a deletion without `--force` is refused, and succeeds after a restart of the leader, as in 0.3.0.
It also reproduced the case of the follower. `tests/admin/test_delete_guard_of_commands.py` has an expected failure for each. Imports and `--initdb` open the same kind of writer, and were not run.
No fix was tried. `wal append` could ask for the mark, since its exit closes its connection. It would also have to announce itself, or a command that exits unseen by a new leader would leave the mark behind.
