# Brief common outages made a standby take the term

Found by an independent test of these fixes, by a model. It was a regression of the
[takeover from a controller that lacks a dependency](bug-controller-without-object-store.md), and in no release.

## How it showed

The only shard server restarted about once a second. Within 20 s the healthy active controller lost its term, and a standby logged
`active_controller_cut_off`. Answers stayed right.

## Cause

The holder writes no report while it reaches everything. A standby therefore counted the reports of separate outages, up to 8 s apart,
as consecutive, and each of its probes came after the end of that outage.

## Fix

A report has an `outage_id`, which changes whenever the holder has reached everything, and a standby counts only reports with the same one.
The holder samples once a second, so it can miss the time between two restarts. A standby therefore also counts a server as
reachable only in the incarnation that it had at the first counted report.

The rejected option was one report with an empty mask after each outage. The next report can overwrite it while the standby still probes.

## Tests

`tests/faults/test_takeover_after_brief_outages.py` fails without the fix. `ReachabilityTest` and `test_controller_partition.py` check that a
lasting partition still causes a takeover.

## Cost

`PSRB` 1, which no release has written, has one more field. While all servers of a role restart every few seconds, no standby replaces a
holder for what it cannot reach.
