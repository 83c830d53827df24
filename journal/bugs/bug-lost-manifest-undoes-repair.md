# `metadata recover` undoes a repair whose manifest is lost too

Suspected by an independent reading of the code, by a model, and reproduced on real processes.

## How it shows

A layer is repaired from the log. Before the database's next backup, both etcd and the manifest of that repair are lost. The recovery installs
the damaged layer again, and its page fails with `corruption` permanently if no read or scrub precedes the release of its log.
If only the repaired layer is lost, the repair is repeated.

## Cause

The recovery [verifies the files that a newer manifest has replaced](bug-recovery-forgets-damaged-layer.md). Without that manifest it
does not know them. By the code, that also applies to damage that a compaction has bypassed with a local copy.

## Workaround

Run `pagestore scrub` within the hour of the recovery's lease. It repairs what the log still has.

## Fix

A controller that loads a database with the recovery's lease has all of its shards scrubbed, and releases none of its log meanwhile, for at
most 24 h, [as after a finding in a shared layer](bug-repair-omits-sibling.md). The lease is the durable state, so no format changes.

| Rejected option | Why |
|---|---|
| Verify all files of a shard whose newer manifest is unreadable | The whole cluster would be down for a scrub of that shard, and a publication that is lost with its pointer's copy leaves no trace |
| Each shard scrubs itself when it first opens in a generation | The scrub races with the release of the log |

## Cost

One pass at the default rate after a recovery, and after each takeover while the record has that lease. A `scrub` command waits for the
passes that are queued on a worker.

## What remains

A controller that takes over after the lease's removal does not resume an unfinished scrub. The passes that have started continue.

## Test

`test_recovery_repeats_a_repair_whose_publication_is_lost` in `tests/faults/test_unnoticed_damage.py`.

## Final fix

The [read-back](../read-back.md) before each release replaces that scrub, and closes the remainder.
