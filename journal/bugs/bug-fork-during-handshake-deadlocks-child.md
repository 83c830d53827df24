# A child that is forked during a TLS handshake deadlocks

Found by an independent test of the client libraries, by a model. **Open.**

**Symptom.** A program forked while other threads opened connections. The calls of a new client in the child failed with `no reply to a probe`, and `close`
never returned. On 2 cores it took 21 to 112 forks, and on 5 cores 2,766. It did not occur in 1,937 forks without concurrent handshakes.

**Cause.** `src/net/handshake.cc` runs OpenSSL on a thread pool. The `pthread_atfork` handlers in `src/net/thread_pool.cc` and `src/sdk/client_thread.cc` have
no prepare step, so the child inherits locks of OpenSSL without their owners.

**Proposed fix.** Hold a shared lock during each call into OpenSSL, and take it exclusively in a prepare handler. Or use a new `OSSL_LIB_CTX` after `fork`.

**Test.** `tests/clients/test_fork_during_handshake.py` is expected to fail. A preloaded library delays a handshake thread within its first write lock, and the program forks meanwhile.
Without the delay, the child connects.
