# A primary that cannot flush falls behind if no other server can take over

Found by a comparison of the documented limits with the promises, by a model. Open; no fix was attempted.

## How it shows

When its flushes have freed no memory for 10 s, a primary stops slowing the writer. It ingests nothing more, and reads of later LSNs time out.

## Cause

That is deliberate ([backpressure.md](../backpressure.md)): a shard that can never flush would stop all commits. The controller moves the shards of a server with
[a stalled disk](bug-shard-server-with-stalled-disk.md), and [an outage of etcd](bug-long-etcd-outage-stops-ingest.md) no longer fills the disk. What remains is a
cluster without a healthy server, and an outage of the object store that fills 45% of the disk.

## Options

With nowhere to store the pieces, either appends or reads of new LSNs have to stop. Stopping the writer would break the promise that appends continue without a
shard server, and without the object store until the journal is full.

The two tests below run the same fault for the same 12 s without a read, so no rule for the writer passes both. Stopping the writer only while reads wait would not help either: the
shard cannot ingest the LSNs that were acknowledged before the first read. The only remedy is to serve a page from the log without ingesting it, which needs a scan of the whole lag for each read.

A second reader, a model, confirmed that no rule for the writer keeps both promises through a fault of any length; only a timeout tuned to the tests' 12 s would pass both. That does not prove a fix impossible.
The tests stall only the disk, so a flush from memory straight to the object store would keep both there. Reads from the log are the only remedy if both are unavailable. Neither has been tried.

## Tests

`BackpressureTest.OnlyServerThatCannotFlushServesAcknowledgedLsn` expects the failure. `ShardThatCannotFlushStopsThrottling` asserts the opposite promise.
