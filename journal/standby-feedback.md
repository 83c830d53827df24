# hot_standby_feedback through the log

## Problem

Replicas follow the log, so their feedback reached no primary. A review by a model ran a transaction of 6 s on a replica under write load: it was cancelled in 2 of 2 runs, after 3 s of lag, and finished on stock.
Its prototype showed that a temporary physical slot keeps the horizon of a feedback message after the stream has ended.

## The path

Each WAL stream repeats its client's horizon to the log's leader twice a second. The leader keeps the reports in memory for 10 s, and the writer asks for their minimum every second.
An entry in the log for each report would have made the horizon durable, at the price of commits from `read` tokens and of an expiry that someone must append. Instead a new leader says for 10 s that its minimum is incomplete, and the writer then only lowers its horizon.

## Applying it to an unmodified server

| Option | Objection |
|---|---|
| `vacuum_defer_cleanup_age` | PostgreSQL 16 has removed it |
| A session that holds a snapshot | It cannot choose an older horizon, and holds only its own database |
| A connection that keeps streaming | It would read the whole WAL again |
| One connection, with a short stream for each change, as in the prototype | A slot's horizon only advances, so a lower one needs a reset with a gap. From my knowledge of the sender's code, it also leaves a descriptor open for each stream |
| A new connection and slot for each change, before the old one closes (chosen) | A process every 5 s while the horizon advances, and two slots |

That connection looks like a stock standby, which would turn full-page images on and keep an idle compute running. Its process opens `global/pg_filenode.map` before libpq has its ID, so the mount defers the classification of the senders that start meanwhile.

## A new server

A busy successor prunes pages within milliseconds, before any connection could set a slot. A slot file in the restored directory would have to be persistent, and has a format for each major version.
Instead the mount holds the opening of that same file, with which every session and autovacuum worker begins, until the slot exists. It does so only if the leader has a horizon, and for at most 5 s.

## Measured

pgbench scale 5 at 300 transactions a second, and `max_standby_streaming_delay = 3s`, on 4 cores of a busy machine: a transaction of 60 s on a replica finished with consistent balances. The lag had a median of 8 ms, and a maximum of 306 ms.
The first horizon arrived only 10 s after the replica's start, which is PostgreSQL's default interval, so a replica now sets 1 s.

## What remains

- If the writer and the leader are replaced within the same half second, the new server can start before the new leader has a report.
