# One client behind a C interface

**Problem.** The Python client had its own routing, retries, TLS, WAL chunking and CRC. Ten `bugs/bug-python-*.md` files record its defects, and
each new rule about the end of WAL had to be written twice. It scanned at about 43 MB/s, and no shared object could link the C++ library.

**Result.** `libpagestore.so` exports a C interface, which Python wraps with ctypes. A scan of 16,384 pages on four shards, in calls of
1,024 keys, with TLS over loopback and every page checked; then 1,000 single reads. Four alternating runs. The cluster and the client
shared four cores of a loaded machine (load 54 on 32 cores), so the ratios say more than the rates.

| Python client | Scan, MB/s | Client CPU for each page, µs | `get_page` p50, µs |
|---|---|---|---|
| Pure Python | 45, 46, 42, 39 | 170 to 192 | 288, 388, 403, 418 |
| Wrapper | 539, 561, 423, 405 | 13 to 18 | 140, 156, 214, 260 |

The shares of the native CRC, the native codec and concurrent requests in that gain were not measured separately.

## Decisions

The alternatives below were judged by reading, and were not built.

- **A thread for each client.** The C++ interface runs its loop on the caller's thread. That changes the thread's timer slack and time slice,
  and Python's finalizers could enter the loop from another thread during a call. With its own thread, a client is thread-safe, a call can be cancelled,
  and a writer's announcer is a task. The price is two wakeups for each call.
- **Position-independent code only in the client's nine components,** with hidden visibility. A second compilation would add 134 files to
  each build. The program has no PLT entry for a function of the project. The linker relaxes its thread-local accesses: three calls of
  `__tls_get_addr` remain, all for one `std::call_once` at the start of `run`. So `initial-exec`, which can make `dlopen` fail, is not needed.
  The servers were not timed before and after.
- **Routes and statuses are returned in the protocol's encoding.** C structs would fix a dozen nested types in the ABI, and JSON cannot
  hold a name that is not UTF-8. Python therefore keeps a decoder, and checks the protocol version at import.
- **Ctrl-C.** A waiting call polls a callback. Python runs signal handlers on entry to a function, before its `try`, and ctypes discards
  the exception. The callback is therefore a generator, which resumes inside its `try`.

## What the switch exposed

- Python inherited [an open bug of the C++ client](bugs/bug-secondary-masks-missing-layer.md), which is now fixed for both.
- The C++ writer's timeout restarts with each part of a large chunk, but Python promises one deadline. `pagestore_append_chunk` adds it.
  Its test then still failed: 50 parts at a round trip of 0.1 s no longer take 5 s, because 16 are in flight. It now uses 1.5 s.
- `cut_wal_chunks` has no cursor, and the C++ reader needs the cluster's identity. The cutter takes it from the first segment header in the input;
  the log compares it with its own. The function now also checks each record's CRC.
- Tests that patched the client's internals now alter real frames in a proxy, `tests/support/wire/proxy.py`.

## Independent test

By a model. No wrong page, crash, hang or leak was found.

**Tried.** About 55 invalid or unusual arguments (integers out of range, wrong types, names, buffers, unaligned LSNs, seeds, credentials). Repeated `close`
under eight calling threads. 425 forks beside threads that create clients. 150 interrupts at random times, of which the slowest took 53 ms.
`close` and `sys.exit` in a signal handler. Exit during calls. Exhausted descriptors. 160 clients that were never closed. 60,000 pages in one call.

| Defect | Fix |
|---|---|
| The Python example divided by an empty log's `segment_size` of 0 | It uses the file's size. `test_documented_examples.py` runs it on PostgreSQL's WAL, and the C example |
| Release 0.2.1 promised that each new connection reads the credential files. A call within a second of the last read used the replaced token | The C interface reads them for each handshake, off the event loop. Other clients and the nodes keep the interval |
| After `chdir`, relative credential paths failed the first call | `Client` makes them absolute |
| After a `ValueError`, a writer reported "an earlier append was interrupted". An integer in place of a buffer became zeros | Arguments are checked first |
| By reading, not reproduced: during `close`, two threads could pair the new client's handle with a closed database's | One attribute holds both |

`test_silent_controllers.py` had become a time bound. A simulated test replaces it: after a timed-out read, with all seeds silent, each append,
status and read must end within 1 ms.

**Not fixed.** The pure Python client kept the credentials from its construction, so their files could be deleted afterwards. The wrapper needs them
for its first call, also after `close` or `fork`. Creating the handle in the constructor was tried and reverted: it covers only the first of these cases, and
the thread then has the constructor's network namespace, so clients bypassed the proxies of seven tests. A name of 1 MB gets `UNAVAILABLE`, as in 0.2.1.

**Not tried.** Sanitizers, failed allocations, and Python versions other than 3.11.
