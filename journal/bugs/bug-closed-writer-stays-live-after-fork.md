# A closed writer stays live while a forked child exists

Found by an independent test of the client libraries, by a model. **Open.**

**Symptom.** A program forked with an open writer, and then closed its client. 40 s later `database delete` still failed with `has a live writer`. It succeeded
once the child, which never used the library, had exited.

**Cause.** `src/net/tcp_connection.cc` closes the descriptor without `shutdown`, so the child's copy keeps the connection open.

**Proposed fix.** Call `shutdown` before the close in the process that owns the connection. Sibling, not run: `compute` needs `--replace-writer` meanwhile.

**Test.** `test_closed_writer_is_not_live_while_a_forked_child_exists` in `tests/clients/test_close_after_fork.py`, an expected failure.
