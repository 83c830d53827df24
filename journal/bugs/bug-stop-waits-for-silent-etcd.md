# SIGTERM takes 25 s while etcd is silent

Found by an independent test of [the fixes for dense restarts](bug-dense-restart-fails-reads.md), by a model. Fixed before any release.

## How it shows

While etcd is paused, a log or shard server exits 25 s after SIGTERM instead of 5 s, although its peers are up. It logs
`hand_over_pending` with `SSL connection timeout`, and never `hand_over_failed`.

## Cause

`hand_over_and_exit` repeats its request after each `kTimeout`, and restarts its 5 s timer. It does not distinguish the controller's reply
from a timeout of etcd.

## Fix

Only a reply of the active controller restarts the timer, which first runs from the signal.

## Test

`test_server_abandons_its_hand_over_without_etcd`.
