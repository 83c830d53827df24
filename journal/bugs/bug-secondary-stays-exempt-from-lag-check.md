# A secondary without any log replica served a quarantined page

Suspected by an independent review of [an earlier fix](bug-secondary-ahead-of-log-replica.md), by a model, and reproduced in the simulator.

## How it showed

A lagging log replica refuses a secondary's subscription, and then dies, as the other two have. The primary, which cannot reach the secondary, quarantines a page.
The secondary serves it for as long as the fault lasts. Without the earlier refusal, it serves no page.

## Cause

The refusal exempted the secondary from asking its primary until the next successful subscription.

## Fix

The exemption lasts 1 s. A lagging replica that stays reachable renews it, because the subscription is repeated after at most 200 ms.

## Test

`SecondaryQuarantineTest.RefusalOfALaggingLogReplicaExpires`.

## Cost

Such a secondary serves no page while it reaches neither a log replica nor its primary, like any other.
