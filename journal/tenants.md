# Usage and limits of tenants

## Problem

An evaluation as a hosting provider could neither bill nor limit a database. `stored_bytes` was null for closed shards and omitted the log (45 of 74 MB), a `read`
token could lease 30 days, and the follower needed a restart for each new tenant. The constraints were no work on a commit or a read beyond a counter, and no periodic
etcd write for an idle database. No option below was timed; they were compared by their requests and failure modes.

## Usage

| Figure | Chosen | Rejected |
|---|---|---|
| Logical size | The controller lists the forks on request, and keeps the result with its LSN in memory | A sum in each manifest: drops, copies and splits are barriers, so a shard cannot keep a running sum. A periodic measurement of every active database: 3,000 databases of 16 shards are 100,000 requests a round |
| Stored bytes | A listing of the database's prefix on request. It needs no shard, and has the archive | The sum of the manifests omits the log, and counts a split's shared layers twice |
| Log bytes | A counter in `LogTail`, which is replicated and durable with the entry | A difference of LSNs: the first LSN of a released log is unknown, and a segment switch counts up to 16 MiB that nobody stores |
| Reads | Pings carry each sample's count and number. The controller adds them to the record every 10 minutes, and before it reports them | The reported rates truncate: one read in 1.05 s is 0. A count in the manifest pointer needs a publication, which a shard that only reads never makes |

## Log rate

The first design waited before the proposal, like the backpressure of lagging shards. That wait is brief, but a limit is permanent: each limited writer would keep 16 MiB of the
worker's shared budget of waiting appends, and its splits and findings would queue behind `proposal_mutex_`. An immediate refusal makes the writer send those 16 MiB again every 10 ms.
So the append commits at once and **its acknowledgement waits**. The writer's window then paces it, and a waiting append holds 2 KiB. A writer that ignores acknowledgements is refused
at 32 MiB of debt. The limit travels in the route, so every new leader has it; its bucket starts full.

At a limit of 1 MiB/s, one statement of a compute with 49 MiB of WAL took 44 s, with a kill of the log leader in between, and no server was replaced (one run on a loaded machine).
The minimum is 1 MiB/s because an append of 16 MiB must be released within the writer's 30 s.

## Size

| Option | Verdict |
|---|---|
| The log refuses appends above the limit | WAL is one stream. The `DROP TABLE` of a followed server is behind the refused record for good, and a compute loses its server. The leader also knows no sizes |
| The compute refuses extensions with `ENOSPC` | The first choice, dropped after reading the FUSE layer. With the writeback cache an extension reaches the file system only later, when it cannot be refused. The local quota fails `getattr` instead, which also fails reads |
| **The compute sets `default_transaction_read_only`, and the log slows to 1 MiB/s** | Chosen. PostgreSQL refuses the statement and keeps the session. A session can override the setting, as it must to shrink the database, so the rate bounds the abuse: 84 GiB of log a day |

A database with a size limit is measured each second while 64 times its new WAL could reach the limit, otherwise after 5 minutes, and not at all once its size at the end of the log is known.
The factor is a guess. `CREATE DATABASE ... STRATEGY FILE_COPY` exceeds it, and is then noticed up to 5 minutes late.

## Follower

SIGHUP compares the file with the running followers. A stop can take as long as an unanswered append, so the main thread does not wait for it: only the replacement of that database does.
A removed database keeps its slot, because a table removed by mistake would otherwise cost a new import. Every end of following logs the slot and the statement that drops it.
`/health` depends on no source, since a restart of the process repairs none and interrupts the other 255 databases.

## Independent test

| Find | Cause | Fix |
|---|---|---|
| Under a limit of 1 MiB/s, the successor of a writer could not append a chunk above 16 MiB | Its first part waited behind the predecessor's debt for longer than an attempt (13 s). Each repetition of its 16 parts was charged again, so the debt grew | A part is charged once for each writer epoch and sequence number. Exempting only the staged parts would not do, because staging expires after 10 s |
| A base backup of a compute above its size limit was read-only for good | It had a copy of the settings file | The file is in `pg_stat_tmp`, whose files a base backup omits |
| `log_bytes` omitted nearly all of a record of 24 MB | It counted the abridged and compressed chunk | Such a chunk counts with its range of LSNs |
| `test_no_request_reaches_another_database` failed | Its table lacked the new requests | They are listed, so the test of scopes now also shows that no token of a database sets limits |

These held on real processes:

- A follower of a database above its size limit was killed within a record of 24 MB. Its successor completed it 42 s after the commit, while a split and a branch took about 2 s or less each.
- A follower whose new slot had delivered nothing kept the slot through a rollback of etcd, and streamed after `metadata recover`, which kept the limits.
- A reload starts other databases while a removed one waits for an unresponsive source.
- A database and a branch of 54e35782, killed with their cluster, export the same files, and accept limits.

The status page's test expects `Degraded: this page is not current` in place of `Unknown` during an outage of etcd. That is as strict: it still requires the failed check, and that the page admits its age.

`ALTER SYSTEM` overrides the read-only default, and a compute with `-c config_file` never includes it. Only the rate of 1 MiB/s then applies.

`test_full_cache_disk_loses_no_commit` timed out in 4 of 83 runs under load. In the two whose logs were kept, its one scan returned the right sum and no server was replaced,
presumably because the pages were still in memory. The test now repeats the scan, and checks each sum, until the replacement; 48 of 48 runs passed under load.
