# A full etcd is not reported

Found in unreleased work after 0.2.0, by a model that read the client against etcd's documentation.

## How it showed

Under etcd's `NOSPACE` alarm nothing can fail over, split or publish. Yet every node was ready, `etcd_reachable` was 1, and the controller logged nothing.

## Cause

Reads succeed under the alarm, and the health check was a read. The controller logged its retries at the debug level.

## Fix

The check is a transaction with a put whose condition never holds. etcd refuses it under the alarm, and otherwise changes no key. The controller logs
`etcd_write_failed` every 10 s, and the error names the remedy.

## Cost

Each health check is a proposal in etcd's log instead of a read.

## Test

`tests/faults/test_full_etcd.py`.
