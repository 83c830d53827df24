# A shard server that receives no large packets keeps its shards

Found by an independent test of the core, by a model. It is the other direction of [a fixed bug](bug-shard-server-cannot-upload.md).

## How it showed

Large packets to one shard server are lost, as with a wrong MTU. If they are those of the object store, reads of uncached layers fail. If they are those of the log servers, reads
of new LSNs fail. In both cases the server stays healthy and keeps its shards, while another server is idle. If all packets of that sender are lost, the shards move.

## Cause, before the fix

`DependencyMonitor::probe_dependencies` uploads 32 KiB, but downloads only the empty identity object. A log server counts as unreachable only until a new connection
answers a probe, which is small. So the stream's channel closes again and again, and no outage lasts long enough to be reported.

## Fix

`probe_store_upload` reads its object back. The controller runs the same probe, so nothing moves if the downloads of all nodes fail.

After a channel to a log server has closed, `StreamChannels` asks for 16 KiB on a new connection. The log server counts as unreachable if those do not arrive in 3 s,
although small probes are answered before and during that time. The probes repeat until the large reply arrives.

Reporting a stream without progress was rejected, because a busy server has such streams too. It answers both kinds of probe from memory, on connections without
a backlog.

The first version padded with `Bytes(size)`, which is uninitialized; `SimulationRunTest.SeedDeterminesTheTrace` exposed that. The probes of the store and the disk
had the same mistake, and so wrote heap memory. All now write zeros.

## Cost

One download for each probe of the store, and one connection after each closed channel.

## Test

`tests/faults/test_shard_server_without_large_packets.py`
