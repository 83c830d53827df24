# When a command fences the current writer

## Problem

`wal follow` opened its writer before it connected to the source. A second one with a wrong port thus stopped the healthy
follower, and with `synchronous_standby_names` the source's commits hung. `wal append` checked the files' identity first,
but a stale or damaged directory still fenced.

## Options

| Fence after | Wrong sources that still fence |
|---|---|
| Connecting and `IDENTIFY_SYSTEM` | A busy slot, a diverged copy, removed WAL |
| `START_REPLICATION` | A diverged copy and removed WAL, which show only in the stream |
| The CRC of the log's last record matches | An idle copy that ends where the log does. The CRC is also unavailable after an import or a segment switch |
| **The source has sent a valid record that the log lacks** | Only one that continues the log, which cannot be told from a promoted standby |

The wait for that record can be long, and the check is then stale: an idle copy that is promoted an hour later would continue
a position that the log has left. So `wal follow` reads the end of the log again before it fences, and starts over if the end has
moved. The cost is that a second correct follower takes over only when it receives a record before the first has saved it.
