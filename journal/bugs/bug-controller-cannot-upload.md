# An active controller that could read from S3, but not upload, kept its term

Found by an independent test of the core, by a model. [The same bug](bug-shard-server-cannot-upload.md) had been fixed for shard servers.

## How it showed

The active controller's large packets to S3 were lost, as with a wrong MTU. `database lease --duration 86400`, which is the lease of a mount, still failed after a minute,
and retention logged `retention_failed`. The standby could upload, but did not take over.

## Cause

The controller's probe only read the empty identity object, so it reported no missing dependency.

## Fix

After backups have been in progress for 3 s, the active controller also uploads a probe, and reports a failure as a further dependency. The standby then probes its own uploads.

Replacing the read by an upload was rejected. An upload takes about ten requests, so a slow store would have changed the term again and again, and would have kept a standby
from replacing a controller that lacks the log servers. For the same reason the active controller's probe may take 5 s, and the standby's only 2 s.

## Tests

`tests/faults/test_controller_without_uploads.py`.

## Cost and limits

A controller that stores backups continuously uploads 32 KiB more every 3 s. The takeover needs about 20 s, and a standby whose probe takes under 2 s.
A standby of an earlier release does not probe uploads, so it takes over once even if it has the same fault.
