# One reader whose replies arrive hides the stalled replies of the others

Found by an independent test of commit ef737f5, by a model. The [fix](bug-shard-server-cannot-send-pages.md) was incomplete. Fixed.

## How it shows

A shard server's large packets are lost. One client reads an absent page 20 times a second, and gets its small replies. Every read of a present page still fails after 35 s, beside an idle server.

## Cause

`ReadService::read_keys` samples the first reader after each reset. A client with a stalled reply sends a request only every few seconds, so the unaffected one wins
nearly every sample, and no probe starts. By the code, a client on the server's own host has the same effect.

## Fix

A worker samples up to 128 connections at once, each for 2 s from a read of pages. One reader occupies only one entry.

## Cost and limit

One hash lookup for each read of pages, and one `getsockopt` for each sampled connection and ping. At least 128 busy, unaffected connections at every worker can still hide a stall.

## Test

`tests/faults/test_stalled_replies_with_unaffected_reader.py`.

A test of the limit would need 128 readers that take every expired entry before the stalled reader does, which depends on scheduling outside the simulator.

## Later

The controller's [periodic probe](../reconciler.md#large-packets) needs no symptom, so no number of readers hides the fault from it.
