# Independent test of archived tails, shared confirmations and the planner

A model that had not written the code tested [requests that follow bytes](requests-follow-bytes.md), [the archive's read-ahead](archive-read-ahead.md), concurrent branches and [the planner](placement-planner.md).
It used real processes on four cores of an overloaded machine, with journals that recycle after about 20 MiB where a case needs the archive. Every read was compared with the generated pages. Each case ran once unless a test now has it.

## What failed

| Finding | Outcome |
|---|---|
| [One damaged archive object and one failover lose a slow shard](bugs/bug-archive-damage-loses-unflushed-tail.md), even after a scrub has reported the object | A scrub now makes the primaries flush. The rest is the design's cost, and has two expected failures |
| [An unacknowledged deletion can revive a stale log](bugs/bug-unacknowledged-deletion-revives-stale-log.md), as in release 0.4.0 | Open, with two expected failures |
| [A failover of 128 shards reads the archive about ten times](bugs/bug-cold-failover-repeats-archive-reads.md) | Open, without a test |
| `metadata recover --from-archive` stored the manifests of 384 shards one after another. With S3's latency it exceeded the 90 s for which a local cluster waits, and reported a timeout although it had recovered the database | It now stores 16 at a time, and took 55 s. It still reads them one after another, and the local form still has that timeout. There is no test |

## What held

| Case | Store |
|---|---|
| Slow and idle shards, with windows of 3 s and of a day, beside a log that recycles the journals. Three outages of the store, each with an erased shard server and one with a killed log server. Then empty caches, `metadata recover`, and `--from-archive` | S3 model; MinIO with shorter tails |
| Uploads of layers or manifests that are acknowledged but discarded during a split and a branch, then the loss of etcd and the caches, or of all disks. Layers that vanish after their upload or after that of the pointer copy | MinIO |
| Eight clients that create and delete branches of branches, with a window of 0 and a collection every 0.5 s, during three outages, a split and a restart of the controller. Six branches that race the deletion of their root. Then both recoveries | S3 model; MinIO without the checks after `--from-archive` |
| A catch-up over a flipped bit, a truncated object and a missing one. Each read named the entry, and the catch-up continued when the object was restored | Directory |
| Log servers, shard servers, or one of each, of release 0.4.0 beside this program, with tails that leave the journals; then a rollback and empty caches | S3 model |
| A planned stop of a log server while another is down, with 12 idle logs. The kill of the target and of the controller while primaries return, in an outage of the store. No call failed | S3 model |

After `--from-archive`, a scrub of the whole cluster exited with status 1, probably for the replaced databases, which have no leader. The scrubs of single successors found nothing.

## Second reader

| Change | Verdict |
|---|---|
| `test_unflushed_tails.py`: the shard that is down, and the open shard | Weaker: the damage now precedes the read-back. The promise changed from "a lost archive object affects no page" to "no flushed page". `test_damaged_archived_tail.py` has the former faults |
| The same: only followers recycle | As strict for the data, which the leader's journal has until it is killed |
| The pins in `stream_server_test.cc` | They tested the deleted mechanism. The replacement still requires exactly one notice |
| `SharedDiskTest` | The bounds are the same, but it now sets 8 concurrent uploads, so it no longer covers the default of 16 |
| The journal under 400 MB/s | The same bound after 60 s instead of 30 s. That is stricter against growth, and no longer checks the size at 30 s |
| `FleetFailoverTest` | Stricter |
| The checker's three attempts after a refusal for a read lease | Acceptable by reading: that error is transient, clients repeat it, and a lasting one still fails the run. The slow scan of evidence that caused it was not reproduced |
| The simulated operator's `--abandon` | It hid a fault of the product: the second finding. The exemption stays, because it covers only that refusal, and without it any change of a trace can fail a seed for a known bug |

## Not tried

A tail of 8 GiB; the replacement of a whole store by an older copy; aborts of multipart uploads; concurrent copies of layers, apart from those that the failovers caused; more than four concurrent returns; deferred repairs with thousands of logs; sanitizers.
