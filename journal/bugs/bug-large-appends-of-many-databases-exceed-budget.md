# Large appends of many databases exceed a small memory budget

Found by a model, while it tested [the limits of a log worker](bug-catch-up-exceeds-memory-budget.md). **Open.**

**Symptom.** Ten databases each appended 14 MB at once. A shard server with 128 MiB peaked at 1.7 to 2.0 times its budget, and log servers with 128 MiB at 1.3 to 1.7.

**Cause.** By reading: a full write buffer pauses only the stores that hold a large share of it, and only after they have ingested a frame. So each store adds one
entry. On a log server, each of several limits admits one further append, and these add up.

**Proposed fix.** Far above the size of the write buffer, end the stream before a large frame instead of after it. The reads of that database would then wait for the
flushes of others, also during an outage of the object store. Not attempted.

**Test.** `test_large_appends_of_many_databases_fit_the_budget` in `tests/faults/test_memory_of_many_databases.py`, an expected failure. It covers the shard server.
