# While one layer is lost, a repairable one gives `corruption`

Suspected by reading, and reproduced on real processes by a model.

## How it shows

One layer of a shard has no source. A read of another, newly damaged layer fails at once with `corruption`, and succeeds a second later.

## Cause

The store had one outcome for all repairs, and a count of the objects that it covered. A scrub compared such counts too, so by reading it could succeed before a repair if one damaged layer had replaced another.

## Fix

`DamageState` has the outcome of each object by name. A read and a scrub wait for every object that no attempt has examined. `corruption` requires that each damaged object of the shard lacks a source,
because the error does not identify its layer.

## Cost

A read of a lost block gets `unavailable` while the repair of another layer of its shard is running or failing transiently.

## Tests

`RepairOutcomeTest.LostLayerFailsNoReadOfARepairableOne` and `LostLayerMakesNoOutageOfAnotherRepairFinal`. The scrub's equal counts were not reproduced; the counts no longer exist.
