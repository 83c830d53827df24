# A child that is forked during a TLS handshake deadlocks

Found by an independent test of the client libraries, by a model. Fixed.

**Symptom.** A program forked while other threads opened connections. The calls of a new client in the child failed with `no reply to a probe`, and `close`
never returned. On 2 cores it took 21 to 112 forks, and on 5 cores 2,766. It did not occur in 1,937 forks without concurrent handshakes.

**Cause.** `src/net/handshake.cc` runs OpenSSL on a thread pool. The `pthread_atfork` handlers in `src/net/thread_pool.cc` and `src/sdk/client_thread.cc` have
no prepare step, so the child inherits locks of OpenSSL without their owners.

**Fix.** `ForkGuard` in `src/base/fork_guard.h` holds a shared lock, which a prepare handler takes exclusively. It covers the steps of a handshake, and the
siblings: loading credentials, encryption and decryption (a key update fetches algorithms), freeing sessions and contexts, and OpenSSL's cleanup at the end of a
client's thread. Only the client libraries enable it, so the workers of a server share no cache line for it.

A new `OSSL_LIB_CTX` in the child would not have replaced the process-wide locks, such as those of the error strings and the thread handlers.

**Test.** `tests/clients/test_fork_during_handshake.py`. A preloaded library delays a handshake thread within its first write lock, and the program forks meanwhile.

**Cost.** `fork` waits for the running calls into OpenSSL, and for a read of the credential files. A client takes a shared lock for each TLS read and write.

## A fork during the first use

Found by an independent test of this fix, by a model. Fixed.

**Symptom.** One thread made the first call of a process, and another forked within 15 ms. In 10 of 811 runs, the child's first call never returned.

**Cause.** The child inherited the lock of a function-local static in initialization: spdlog's registry in five of seven stacks, and `ThreadRegistry` in two. The second directly follows
the loading of the credentials, for which `fork` now waits. By the code, that wait also made glibc omit a child handler that was registered meanwhile, such as a thread pool's.

**Fix.** The statics that a client uses are initialized under a `ForkGuard`, and the guard's own handler runs their child handlers. The guards are enabled when the library is loaded.
No child hung in 2,113 runs afterwards.

**Test.** `test_child_connects_after_a_fork_during_each_initialization` delays each static of an `open_database` in turn, and forks. It showed that a first version of the fix had missed `get_trusted_identity`.

**Cost.** A client takes the shared lock for each job of a thread pool.
