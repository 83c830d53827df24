# Following and appending real WAL

These figures are from a shared VM with 32 vCPUs, whose builds were paused but whose disk was busy. They show causes, not the product's speed.

## As a synchronous standby

pgbench reached 0.68 of its rate with a stock standby at 1 client, and 0.88 at 16. `wal follow` received each message on a low-priority thread and then woke
its event loop. A receiver that is caught up now runs on the loop, which polls while commits are frequent; that costs up to one core.

`python3 -m bench.synchronous_standby --scale 16 --seconds 2 --runs 2`:

| Clients | pagestore, transactions/s | Stock | Ratio |
|---|---|---|---|
| 1 | 244; 235 | 328; 352 | 0.70 |
| 16 | 2,905; 3,123 | 3,930; 4,137 | 0.75 |

**The target of 1.0 is missed, and the change has no measured gain:** the earlier ratios are from other conditions, and I did not compare it alone. A stock standby costs
two messages and one flush. pagestore costs six messages and the second of three flushes, which here share one device with the primary's.

## Ingest

`python3 -m bench.wal_ingest --directory /dev/shm --log-gb 0.15 --scale 10 --runs 2` gave 239 and 209 MB/s, or 4.4 and 4.8 times stock recovery, with no change
to this path. The runs last 0.7 s, and their files are in memory. An earlier run under more load gave 195 MB/s and 2.6 times.

In a profile with files on the disk, the leader's event loop was the only saturated thread: 12% in kernel lock releases, 10% CRCs, 8% first touches of memory, 9% copies,
and about as much parsing of records. The router would limit the rate at about 450 MB/s.
