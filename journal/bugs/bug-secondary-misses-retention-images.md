# A warm replica never adopted the FSM images of retention

## How it showed

An independent test of splits and merges, by a model, found it in 0.2.0. Retention passed a database copy in a shard without
writes. With the primary and the controller down, the secondary answered `unavailable` for the copy's FSM page.

## Cause

A secondary polled the pointer only while it had pieces in memory. A read loaded it after `kLsnTooOld`, but the host had already
turned that code into `kUnavailable`.

## Fix

Both now compare the store's prepared LSN with the retention LSN. Keeping the code `kLsnTooOld` was shorter, but retention skips a
key for good after that code, and a read alone cannot adopt anything during an outage of etcd. The cost is one read of the pointer
for each step of retention and loaded secondary.

## Tests

`test_warm_replica_serves_fsm_images_of_retention`, and `SecondaryAdoptsImagesOfRetentionBeforeAnOutageOfEtcd`.
