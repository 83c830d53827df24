# A failed allocation on the client's thread aborts the program

Found by a reading of the documented limits, and then reproduced, by a model. **Open.**

**Symptom.** A Python program with a limit on its address space read 64 MiB of pages in one call, and ended with `std::bad_alloc` and `SIGABRT`.

**Cause.** `Task` calls `std::terminate` for any exception, and nothing catches one from the event loop of `ClientThread`.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| Pass exceptions through the coroutines | The destructors of permits and timers allocate, and no component keeps its invariants during unwinding |
| A `new_handler` or a `terminate_handler` | They belong to the program |
| Fail all calls of the client, and block its thread for good | The likeliest one. It leaks the client, keeps its connections open, and misses allocations in destructors, OpenSSL and the thread pool |

**Test.** `test_failed_allocation_does_not_abort_the_program` in `tests/clients/test_failed_allocation.py`, an expected failure.
