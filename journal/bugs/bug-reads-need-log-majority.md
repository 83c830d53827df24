# Reads of cached pages stop when their log has no majority

A recorded cost of [read leases](../read-leases.md). **Open.**

**Symptom.** Two of a log's three servers are down. After 8 to 10 s, a read of a cached page at a replayed LSN fails with `has no read lease`.

**Cause.** A shard serves pages only under a lease from a majority of its log. Without a majority, it cannot know whether another replica has committed a finding against the page.

**Attempt.** None. Serving without a lease would again return pages that have failed their verification.

**Test.** `test_cached_page_is_readable_without_a_log_majority` in `tests/faults/test_calls_during_outages.py` is expected to fail. It passes with one log server down.
