# `follower` ran out of descriptors when it was started from a shell

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

With a soft limit of 1,024, it streamed 12 of 150 databases.

## Cause

Each database takes about 9 descriptors, and only the systemd unit raised the limit.

## Fix

The command raises the limit, as nodes and mounts do.

## Tests

`tests/oracle/test_follower_faults.py`: `test_service_raises_its_descriptor_limit`.

## Cost

None.
