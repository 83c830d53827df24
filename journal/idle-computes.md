# Computes that stop while idle

## Problem

A review by a model measured 8.8 ms of CPU time a second and 36 MiB for an idle compute with its PostgreSQL, which is 240 cores and 950 GiB for 27,000 databases. A start took only 0.27 s, but nothing stopped or woke a compute.
A stop also lost the statistics: `n_dead_tup` fell from 99,000 to 0, so autovacuum never ran on a database that restarted often.

## Statistics

| Where `pgstat.stat` goes | Objection |
|---|---|
| Opaque WAL records | The next start would have to find them, and the log to retain them for as long as the database is stopped |
| Pages of a new state relation | It has no size limit, and branches would get it. But restores, mounts, the validation and the comparison with stock recovery would all need the new kind |
| The compute's files in the log's state (chosen) | They hold 1 MiB |

The file is compressed, and needs no mark: it exists from a clean stop until the next server is ready, so a failed start keeps it and a crash finds none. A move-in removes it, because another server has written since.

## Holding the connection

PostgreSQL cannot inherit a listening socket, and it rejects connections while it starts or stops.

| Option | Objection |
|---|---|
| Close the port, and let PostgreSQL bind it | The waking connection is lost, and so are those in between |
| Preload a library that gives the postmaster the socket | It would also have to hide the socket during the start and the stop. PostgreSQL would no longer be unmodified |
| One daemon for all databases | A second service manager. systemd already holds sockets and starts services |
| A relay in the compute (chosen) | Each byte is copied, and PostgreSQL loses the client's address |

The kernel's queue does the holding: the relay accepts only while the server does, and stops accepting in the step of the loop that finds the server idle. So no state passes between processes, and the same code serves an own socket and an inherited one.

My first plan relayed to the Unix socket, as `systemd-socket-proxyd` would. Every remote client would then have matched the `local` rules, which trust it by default. The relay connects from 127.0.0.2, which no default rule admits.
It forces `listen_addresses` to one address, because with two the server also starts if another database's has taken the port on the first.

A wake must not fence: a stray connection to a stopped compute would displace the one that an operator has started elsewhere, and two sockets would fight.

## What counts as idle

Sampling the server's processes would miss short connections that bypass the relay, and a query of `pg_stat_activity` needs credentials. Every process that uses a database opens `global/pg_filenode.map`, which the mount sees with its ID.
Autovacuum's workers come every few seconds, so they delay the stop without restarting the timeout.

## Measured

An empty database on a directory store; all processes on 4 cores of a machine with a load average of 80, so the times are upper bounds.

| | `--listen` | `--listen-descriptor` |
|---|---|---|
| From the connection to the first result | 0.21 to 0.40 s in 7 | 0.44 to 0.62 s in 5 |
| While stopped | 10.6 MiB of private memory, 0.2 ms of CPU time a second | No process |

`select-only` with 8 clients ran at 21,500; 21,800; 15,100 a second through the relay, and at 31,300; 27,700; 29,500 directly.

On an idle VM, in [the three runs of the takeover](compute-failover.md#on-an-idle-machine), a wake took 0.16, 0.18 and 0.20 s with `--listen`, and 0.23, 0.26 and 0.27 s with `--listen-descriptor`. The target was 0.5 s.

## What remains

- The wake with S3's latency, and 1,000 socket units under a real systemd, are not measured.
- `sockmap` could take the relay's threads out of the path.
