# Messages changed within protocol version 4

Found by an independent test of the operator's tools, by a model.

## How it showed

A cluster of commit ae51d2c was upgraded one node at a time, as the runbook prescribes for equal protocol versions. From the second
log server until the upgrade of a shard's server, appends were acknowledged, but reads at their LSNs timed out. Old and new log servers
failed to replicate with `corruption: malformed encoding`, so each entry had two copies. `node wait` succeeded at each step, and the
shard servers were ready. After the upgrade, `wal append` of ae51d2c failed with the same error, although that of 0.2.0 works.

## Cause

The fix of [the stored formats](bug-formats-changed-without-a-version.md) did not cover messages. These have got fields since ae51d2c,
which was no release, but was on the public main branch:

| Structure | Field | Used between |
|---|---|---|
| `LogTail` | `backup_end_lsn` | Log servers |
| `StreamFrame` | `finding` | Log and shard servers |
| `WalPosition` | `backup_end_lsn` | Commands and log servers |
| `CreateDatabaseForImportRequest` | `is_lookup` | Commands and the controller |

## Fix

Protocol version 5, whose nodes refuse those of version 4. Clients of version 4 are still answered, since only the commands of ae51d2c have another
encoding, and those fail without an effect.

## Test

`test_node_is_refused` in `tests/compatibility/test_released_client.py`. The original test needs the program of ae51d2c, and is not in the suite.

## Cost

An upgrade from those commits also needs a stop of all nodes.
