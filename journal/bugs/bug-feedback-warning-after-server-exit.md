# `feedback_not_applied` names the wrong cause after PostgreSQL's exit

Found by [the promise check of standbys](../independent-test-of-promises-with-standbys.md), by a model. **Open.** No query was cancelled by it.

## How it shows

In 26 takeovers, the old writer logged that warning three times, and its remedy is to change `pg_hba.conf`. The two warnings that were read came within 0.2 s of PostgreSQL's exit:

| Exit | Error |
|---|---|
| A clean stop | `invalid integer value "hostaddr=''" for connection option "port"` |
| A killed postmaster | `Connection refused` |

## Cause

`HorizonSlot::follow_horizon` replaces the slot's holder when that process has ended, which is also the case while the server stops. After a clean stop `postmaster.pid` is gone,
so `format_connection_string` returns `host='' port=`, and libpq takes the next keyword as the port.

Do not fix it by quoting the port: with an empty host and port, libpq would connect to its default socket, which can belong to another server. Make no attempt unless the server is running.

## Test

None, because the poll of one second must fall between PostgreSQL's exit and the end of that task.
