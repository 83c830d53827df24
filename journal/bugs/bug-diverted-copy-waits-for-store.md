# A copy that has turned to the object store does not return to its peer in an outage

**Found by** [an independent test](../independent-test-of-streams-and-links.md), which a model ran. **Open.** It is a regression from 0.4.0, and costs only time.

**Symptom.** A shard with 164 MB of page images was migrated, with the source's link limited to 80 Mbit/s. MinIO was paused once the target had copied 31 MB. One run of each program:

| | Copied from the peer during the outage | `shard migrate` | Reads |
|---|---|---|---|
| 0.4.0 | 161 MB in 50 s, which completed the copy | Succeeds during the outage | None failed or wrong |
| This version | 11 MB in 60 s | Fails after about 50 s with `the migration of shard_id=1 continues when shard-2 can use etcd, the object store and its disk` | None failed or wrong |

**Cause** (by reading). After 32 MiB, four parts that take over 10 ms make `CopyLink` congested for 10 s. `ReplicaPeers::read_range` then skips the peer for every copy, whatever the state of the store.
The fetch waits for the store's timeout, and the retry gets one range from the peer before the link counts as congested again. A part of 128 KiB takes 10 ms on any link below 13 MB/s, so such a link is congested even when it is idle.
A new warm replica uses the same path, so it probably stays cold until the store returns.

**Possible fix.** Do not divert while the store's last request has failed or is overdue, and ask the peer again for a diverted range. The failed fetch also calls `record_io_failure`, which is probably what stops the migration.

**Tests.** None: the diversion and the rate of the copy both depend on timing.
