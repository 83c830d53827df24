# A closed writer stays live while a forked child exists

Found by an independent test of the client libraries, by a model. Fixed.

**Symptom.** A program forked with an open writer, and then closed its client. 40 s later `database delete` still failed with `has a live writer`. It succeeded
once the child, which never used the library, had exited.

**Cause.** `src/net/tcp_connection.cc` closes the descriptor without `shutdown`, so the child's copy keeps the connection open.

**Fix.** A fork handler replaces the child's copy of each connection of the client libraries by an unconnected socket. The socket's cookie shows
that a descriptor still is that connection, so no path that closes one has to report it.

The proposed `shutdown` before the close would have missed the sibling: a parent that exits or is killed while its child lives.

**Test.** `test_closed_writer_is_not_live_while_a_forked_child_exists` in `tests/clients/test_close_after_fork.py`, for a close and for an exit.

**Cost.** Two system calls in the child for each connection.
