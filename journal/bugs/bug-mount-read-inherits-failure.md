# A mount's read failed long before its timeout

**Found by** an independent test of these fixes, by a model.

**Symptom.** With `--read-timeout=8`, a read that began 7 s into an outage of 10 s failed after 1 s. A read of an unavailable shard also blocked, and then
failed, the large reads of healthy shards.

**Cause.** The [limit for slow links](bug-mount-read-ahead-fills-slow-link.md) made batches wait for each other, and gave the waiting ones the error of the
running one.

**Fix.** A batch waits at most 250 ms for the others. Then it reads two pages at a time, with its own timeout, until there is room. The scan of `restore`,
which any failure ends, waits before it takes a batch. One deadline that includes the wait was simpler, but it fails waiting batches on a slow link, and
leaves healthy shards blocked.

**Test.** `tests/mount/test_partial_outage.py`. Its first version expected every shard to be readable alone. But each fetch also reads the control page, to
recognize a replaced database, and so needs that page's shard.

**Cost.** Each waiting read has 16 KiB in flight beyond the limit. While other reads are stalled, a large read can need a round trip for every two pages.

**Failed attempt.** Clients are now [bound to their cluster](bug-mount-reads-replaced-cluster.md), so `BlockingPageReader::check_identity` looked redundant.
Without it, each shard was readable alone, and a new cluster was still refused. But a cluster that is reverted to a snapshot of all its directories keeps its
UUID and repeats database IDs, and the running mount returned another database's rows. The check therefore stays. The `snapshot` case of
`test_running_mount_refuses_pages_of_a_replaced_cluster` fails without it. A fix needs an identity of the database that each shard can verify.

**Second fix.** The database ID is now [such an identity](bug-reverted-cluster-repeats-ids.md). The check remains for a snapshot that includes the controller's
memory, but only a control page of another backup fails the fetch. If that page does not arrive within 500 ms, the fetch succeeds, and no check runs for 2 s.
`test_fetch_needs_only_the_shard_of_its_pages` shows it. So a mount misses a revert of the memory if it coincides with an outage of that shard.
