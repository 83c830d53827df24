# A reopened shard serves nothing without the shard of the control page

Found by an independent test of the core, by a model.

## How it showed

A database from a base backup has been idle for 30 s on one shard server. That server cannot reach the server of the control page, because of one broken link or
because that server and the controllers are down. Every read of its own shards then fails with `unavailable` and an address, for as long as the fault lasts. With the
broken link all servers are up, and the controller moves nothing. A shard that has stayed open serves the same read. `docs/faults.md` names only FSM reads and
sealed shards as depending on another shard server.

## Cause, before the fix

`ReadableRange::look_up_range` reads the control page directly from its shard, and uses the leader's consistency point only after `kCorruption`. The result is kept in
`HostedDatabase`, which `pack_idle_routes` discards once the database's shards have closed. By reading, a restart, a failover and a migration need the same lookup.

## Fix

- The [relay](bug-fsm-reads-need-direct-link.md) bypasses the broken link.
- A final range is kept with the packed route, for data of any release.
- If a lookup takes 300 ms, the worker also asks the log's leader for `backup_end_lsn`, and serves the LSNs from there, or from the manifest's end if that is higher.
  Lower LSNs still wait for the control page.

The leader's consistency point alone was rejected: 0.1.0 accepted a change to `wal_level=minimal`, which only the control page shows. A release that stores
`backup_end_lsn` refuses that record, and a backup cannot span one.

## Cost

16 bytes for each idle database. If 0.2.0 or earlier appended the backup's WAL, the first read after a restart, failover or migration still waits for the control
page's shard, because that log has no `backup_end_lsn`.

## Test

`tests/faults/test_control_page_dependency.py`, for a reopened shard and for one that has never been read.
