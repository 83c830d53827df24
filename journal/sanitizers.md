# Sanitizers in CI, and a program without planted defects

## Sanitizers

Only the five fuzzers ran under a sanitizer. The thread pools, the loop's lock-free wakeup and the client's thread had never run under ThreadSanitizer, nor the protocol code under AddressSanitizer in CI.
The budget was six more minutes on 32 cores, and the cost is compilation: `simulate_cluster` has 499 files.

| Option | Outcome |
|---|---|
| Build `simulate_cluster` in the fuzzers' tree | Not built: they share at most 146 of its files, and the rest would be optimized and instrumented for coverage |
| The whole Python suite on sanitized servers | Not built: its memory caps and timeouts do not hold there |
| Both trees at `-O0` | `net_test` passed once. In a second run, at a load average of 150, one test failed; see below |
| **Only the needed targets, without line tables: `-O1` for threads, `-O0` for the simulator** | Chosen; `make sanitize-thread` and `make sanitize-address` |

One run each, at `-O0`, on a machine with a load average above 100:

| Step | CPU time |
|---|---|
| Build with ThreadSanitizer | 10 min |
| `net_test` in it | 87 s |
| Build with AddressSanitizer | 44 min |
| One seed in it | 18 s, and 600 MB |

That is about an hour of CPU, so about three minutes on 32 cores and half an hour on two; both are calculated, not measured. The trees take 1.8 GB and are removed. Neither sanitizer reported anything.
ThreadSanitizer does not see what the kernel writes for io_uring, nor the inside of OpenSSL and libcurl. No whole server runs under it.

CI runs only the first target. The second has run 7 seeds of commit 892c3b64 with the same options, and none through the script or on later code.

### A test that needs CPU time

`ParallelWritesToManySubscribersKeepOrderOfEach` waited in vain for its frames twice under ThreadSanitizer. I blamed `-O0`, but it failed at `-O1` too, which looked like a lost wakeup.
It is not one. With 24 copies on 8 busy cores, 48 of 48 runs passed. With 96 copies, 94 failed, and each of those had connections that were closed at both ends, more of them the more frames were missing.
The likely cause is the `TCP_USER_TIMEOUT` of 10 s, which a starved reader exceeds; the errors were not printed. The script starts one process for each core.

## Planted defects

`is_test_hook_active` was a weak function that returned false, so the program had the code of some 45 defects behind branches that were never taken.

| Option | Outcome |
|---|---|
| A second build for the package | Not built: it doubles the build, and the tests would run another binary than the package has |
| Link-time optimization | Not built: it moves the optimizer into every link, and does not remove a branch on a stored flag |
| Libraries without defects, and replacements for the test programs | Not built: each test program would need exactly the replacements of its components, and a missed file would silently disarm a test |
| **Replacements without defects, for `pagestore` and `libpagestore.so`** | Chosen. The linker prefers an object file to an archive's member |

34 files are compiled twice, beside the program's 616. `tests/cluster/test_shipped_program.py` searches both binaries for the defects' names. The static C++ library still has the inactive
`defect.wal.accept_minimal_level`, and the program some inactive `hold.*` hooks. The gain in speed is a few predictable branches, and was not measured.

## Independent test

`ParallelWritesToManySubscribersKeepOrderOfEach` depended on two timeouts in real time. Both were reproduced in the ordinary build, without ThreadSanitizer.

| Starvation | Version of the test | Outcome with TLS |
|---|---|---|
| A sleep of 14 s after the last round | Original | `Connection timed out`: the kernel applies `TCP_USER_TIMEOUT` to a receive window of zero too |
| The same | `TCP_USER_TIMEOUT` cleared on its sockets | Passed |
| 3 ms of running, then 1.5 s of SIGSTOP, repeatedly | Original | 3 of 3 failed: two by closed connections, one before it had 30 connections |
| The same | `TCP_USER_TIMEOUT` cleared | 1 of 3 failed, before it had 30 connections. The likely cause is `kHandshakeTimeout`, whose 5 s all 30 handshakes shared |
| 3 ms of running, then 0.7 s of SIGSTOP | Also one handshake at a time | 4 of 4 passed |

The frames and assertions are unchanged. Waiting for each round's receipt would have avoided the timeout too, but also the blocked writes that the test is for. A single handshake must still finish within 5 s.

`tests/package` passes. The trees for fuzzing and ThreadSanitizer configure and resolve their targets, and the five fuzzers link from uninstrumented objects.
The second compilation adds nothing to `compile_commands.json` or to `pagestore_next`.

## The AES provider stays

[Its measurements](transport-security.md) justify it: TLS adds about 2 µs of a server's CPU to a read with it, and 4.5 µs with OpenSSL 3.0's cipher, beside about 2 µs in plaintext.
They are from a loaded machine, and were not repeated. OpenSSL 3.6.5 was about as fast as the provider, so it can go when the system's OpenSSL uses VAES.
