# Independent test of standbys, idle computes and feedback

A model that did not write the code ran this test on real processes, on 4 cores of an overloaded machine. It found no loss and no wrong answer.

## What failed

| Find | State |
|---|---|
| [A wake fenced a running compute after a failover of the log](bugs/bug-wake-fences-compute-after-leader-change.md) | Fixed |
| [An idle stop ended the sessions of a role named `startup`](bugs/bug-idle-stop-ends-session-of-role-startup.md) | Fixed |

The relay can admit more than a direct connection: with `trust` for `samenet` or `127.0.0.1/8`, every relayed client gets in, because PostgreSQL sees 127.0.0.2. The manual states this limit, and no start refuses such rules.
`samehost` and `localhost` admitted none. The manual now also warns of `ident`, which would name the relay's user; that was not run.

## What held

The version is PostgreSQL 15, unless a row names another.

| Subject | Test |
|---|---|
| Warm pages, switchovers | 24, and 17 on version 18, with and without checksums, and with caches of 8 and 64 MiB. Random changes preceded each, in many rounds while the standby was paused: `DROP DATABASE` and a copy with the same OID by `FILE_COPY` or `WAL_LOG`, `SET TABLESPACE` and back, truncations, `SET UNLOGGED` and back, updates of unlogged tables. In about half, the successor replaced a database whose warm pages it had not read. Hashes of all rows and `pg_amcheck` agreed |
| Warm pages, kills | 22 under pgbench with `--retention=0`, with splits, restarts of the leader, a record of 60 MB, or a standby that was paused for 8 s. Balances and row counts agreed |
| A lagging standby | Paused for 90 s under writes with `--retention=0`, it discarded its warm pages, took over, and answered correctly |
| The lease's end | 14 pauses and partitions of 2.4 to 3.3 s, of which 11 caused a takeover. An old session and two reconnecting clients of the old writer read nothing stale |
| Feedback | A replica's snapshot outlasted 6 simultaneous kills of the writer and the leader, with a standby or an immediate restart, and 3 idle stops. Also on version 18. An import's default rules admit the slot's connection |
| Connections at the idle stop | 60 arrived near the timeout, with 47 stops, a rename, a branch that took the old name, and a restart of the leader. All succeeded, and asynchronous commits and unlogged rows were kept |
| Wakes | A prepared transaction, a logical slot, `ALTER SYSTEM` and statistics outlasted a stop with a split and a restart of every log and shard server. A wake outlasted 25 s without a log. A woken replica had the last commit. Cancel requests pass the relay. `database delete` refused the database of an idle compute with `--listen` |
| TLS through the relay | SCRAM with channel binding succeeded at a wake. A wrong password and a connection without TLS were refused |
| A wake that races a start | In 25 races the start always won, and no commit was lost |
| Followers | A standby did not take over from a paused or stopped follower, and did from the first compute |
| Saved unlogged pages | After three clean stops: a stock archive recovery from `pg_receivewal`, logical decoding, a replica and `pg_waldump`. Also on versions 16 to 18, and on 18 the promotion of a stock standby |
| A failed first start | After the source had run again, each retry was refused, also after `wal follow`, `wal append`, a rename or a standby. The standby exits with status 1 |

## Changed tests

| File | Verdict |
|---|---|
| `tests/compute/history.py` | Equivalent. The minimum of a suffix of end times does not decrease, so the search skips only commits that ended at or after the read's start, which the loop ignored |
| `spec/compute_lease.pml` | As strict. The assertion is unchanged, and the silence can return to 0 at any step, which gives every former behavior. The model holds, and fails with each of its six switches. It does not model the shortening of a running server's lease |
| `tests/compute/test_promotion_after_saved_stop.py` | Stricter. The promotion must succeed, and one case is new |

## Not tried

Separate machines, S3's latency, a real systemd, and a cluster with release 0.4.0. A test of statistics above 1 MiB has no result: its creation of 180,000 functions was ended after ten minutes.
