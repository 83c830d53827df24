# Connections with unread replies exceeded the memory budget

Found in a review of the documented limits, by a model.

## How it showed

300 connections with one `read` token each request 16 MiB of scans, and read nothing. A shard server of 256 MiB peaked at 1.98 times that.

## Cause

Every limit was for one connection: 8 MiB of queued replies, 128 MiB of expected ones, and 384 KiB of receive buffers. Even above the worker's
limit on replies, each connection got one of up to 2 MiB.

## Options

| Option | Outcome |
|---|---|
| Stop reading all connections at a total of expected replies | Rejected: reads that wait for replay or the object store would block probes, appends and other databases |
| Let replies wait for a share of the total | Rejected: a healthy client would wait behind hundreds of stalled ones |
| Close the connection with the longest queue | Rejected: two large replies on a slow link would close each other for ever |
| **Replace a new reply to a read by `overloaded`** | Chosen. Transfers in progress always complete |

## Fix

- The unsent replies of a worker's clients may take an eighth of its budget. Above that, a database with at least an equal share gets `overloaded` for
  reads beyond 32 KiB on a connection, and such a connection is not read. Other requests have taken effect, so their replies are never replaced.
- In that state, a connection whose peer has accepted no byte for 1 s is closed. The time is the kernel's, since a slow link also blocks writes for seconds.
- Receive buffers grow only while those of all client connections would fit in another eighth.
- A shard server that is short of memory ends scans with `overloaded` while those in progress have reserved twice the limit on replies.

In one run each, scans then peaked at 0.67 times the budget, single pages at 0.68 instead of 1.17, and reads of the log at 0.61.

## Tests

`tests/security/test_unread_replies.py`.

## Cost and limits

- A healthy client's scans can be refused for about 2 s when others of the same database stall. All tokens for the whole cluster count as one database.
- With more than one connection for each 3 MiB of budget, a worker reads at most 16 KiB in a system call. The effect on speed was not measured.
- A connection still takes up to about 200 KiB for TLS and its smallest buffers, by calculation. Only the limits on connections bound that.
- Without TLS every peer is a node, to which only the last of the four changes applies.
