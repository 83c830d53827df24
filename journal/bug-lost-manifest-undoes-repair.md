# `metadata recover` undoes a repair whose manifest is lost too

Open. Suspected by an independent reading of the code, by a model, and reproduced on real processes.

## How it shows

A layer is repaired from the log. Before the database's next backup, both etcd and the manifest of that repair are lost. The recovery installs
the damaged layer again, and its page fails with `corruption` permanently if no read or scrub precedes the release of its log.
If only the repaired layer is lost, the repair is repeated.

## Cause

The recovery [verifies the files that a newer manifest has replaced](bug-recovery-forgets-damaged-layer.md). Without that manifest it
does not know them. By the code, that also applies to damage that a compaction has bypassed with a local copy.

## Workaround

Run `pagestore scrub` within the hour of the recovery's lease. It repairs what the log still has.

## Options

None was built.

| Option | Why not |
|---|---|
| Verify all files of a shard whose newer manifest is unreadable | The whole cluster would be down for a scrub of that shard, and a publication that is lost with its pointer's copy leaves no trace |
| Hold retention after a recovery until each shard has been scrubbed | Needs durable state for each shard, and a report to the controller |

## Test

`test_recovery_repeats_a_repair_whose_publication_is_lost` in `tests/faults/test_unnoticed_damage.py`.
