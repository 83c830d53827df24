# The upload probe delays the replacement of a controller that lacks the log servers

Found by an independent test of commit e2950f5, by a model. That commit has caused it. Fixed.

## How it shows

Each S3 request takes 0.6 s for all nodes, and backups are in progress. The active controller is cut off from the log servers. The standby takes over after 27 s.
It took 11 s before, and `docs/operations.md` says 5 to 15 s.

## Cause

`report_reachability` awaits `probe_uploads` before it writes its report. On a slow store each probe runs into its timeout of 5 s, and the standby needs three reports.

Also, `active_controller_cut_off` computes `lacks_servers` as `holder_mask & ~kObjectStore`, which now includes `kUploads`. For a fault of the uploads alone it logs
`lacks_object_store=false lacks_servers=true`.

## Fix

The active controller's probe runs in its own task, and a report waits for it only while no role of servers is unreachable. The standby probes its uploads only if they decide the comparison.
The event has the separate field `lacks_uploads`. There is no cost.

Never waiting was rejected: one failed probe would then yield several reports, and the end of a common outage could change the term.

## Test

`tests/faults/test_takeover_with_slow_store.py`. The control has no delay.
