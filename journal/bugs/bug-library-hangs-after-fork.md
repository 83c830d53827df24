# The C++ library hung in a forked child

Found by an independent test of the clients, by a model. Fixed.

## How it showed

A process used the library and forked. In the child, `Database::open` never returned.

## Cause

The process-wide handshake pool gave its job to an idle worker whose thread exists only in the parent. After the call's
timeout, the runtime's destructor waited for that job.

## Fix

A `pthread_atfork` handler constructs each pool anew in the child. It destroys nothing, since the jobs and the mutex belong to
the parent. A pool for each runtime would have cost threads in every server. The child must open its own `Database`: an inherited
one shares its sockets with the parent.

## Tests

`test_cpp_library_works_in_forked_child` in `tests/clients/test_client_contracts.py`.

## Cost

A child leaks the few bytes of the parent's queues.
