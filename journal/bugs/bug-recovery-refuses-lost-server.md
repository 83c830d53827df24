# `--lost` was refused for a log server that could not read its journal

Found by an independent test of the operator's tools, by a model.

## How it showed

During a recovery, log-3 registered but never reported. The command advised `--lost`, and then refused it with `which has
been started`.

## Cause

The guard against a mistaken `--lost` tested the registration.

## Fix

It refuses only a server that has reported the logs of all its workers. A partial report of a lost server is ignored.

## Tests

`tests/faults/test_recovery_procedure.py`.

## Cost

A server that is still replaying its journals can now be declared lost by mistake.
