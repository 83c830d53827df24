# Commits and fencing of a compute

## From WAL writes to appends

**Problem.** PostgreSQL writes pages, and the log takes records. In a prototype's run of the regression suite, 45% of the writes ended inside a record. 214 of 257,000 had
records that other backends were still copying, 12 of them with a valid header and a wrong CRC. No commit depends on either kind, so they wait for the next write.

The prototype first treated every invalid record that way. A record that the log refuses, such as the change to `wal_level = minimal`, then stopped the appends while
later commits were acknowledged and lost. It next examined the error's text. `WalParser` instead tolerates an error only in the last page of a write, before the
record's CRC has matched, and only until a write moves past that page. It also compares each rewritten page with the bytes that it has sent.

It uses `RecordReader` and not a new `WalChunker` for each write: that parsed a long record again at every write, and needed a second decoding to track transactions.
`open_datasync` with 1 MB of WAL buffers made the prototype's bulk load take 20 s instead of 3 s, so only `fdatasync` waits.

## Stale reads

**Problem.** A fenced compute cannot commit, but answers reads from its buffers indefinitely.

| Option | Stale reads | Start after a kill |
|---|---|---|
| The old compute polls its epoch | Until its next poll, or its timeout | At once |
| The successor waits out a lease | None | The lease, which must outlast a log failover: seconds |
| **Both poll, and the successor waits while the leader still hears its predecessor** | None if the predecessor is reachable; otherwise until its timeout | At once, because the connection is closed; at most 1 s after a machine's failure |

Each compute sends four announcements a second, and the leader confirms its leadership for each. The leader's memory of them is lost in a failover, so
for 250 ms it can miss a predecessor or a follower. That affects no commit. The stale reads ended when the successor
[began to wait out the lease](bugs/bug-compute-answers-after-its-successor.md) of a predecessor whose exit is not proven.

A timer in the compute does not fire while it is paused, and PostgreSQL keeps answering. A parent-death signal covers only a kill, and reaches only the postmaster: a
backend in a long loop survives it. So PostgreSQL's parent is a watchdog process that holds the deadline, adopts orphans and kills them.

One timeout serves for reads and for this deadline, since both say how long an outage may last. It is 20 s, so that a controller's failover followed by a log's fails no
transaction. A replacement within the process first checks that no other writer has appended, or two computes would fence each other in turn.
That check had a race, which the [independent test](compute-independent-test.md) closed.
