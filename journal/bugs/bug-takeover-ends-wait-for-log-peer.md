# A controller's stop ends a log server's wait for its peer

Found by an independent test of [the fixes for dense restarts](bug-dense-restart-fails-reads.md), by a model. Fixed before any release.

## How it shows

One log server is down, and a second one waits for it after SIGTERM. The active controller stops, as in the reboot of a machine with both roles.
The second log server exits at once with `hand_over_failed`, although a standby runs, and its logs have no majority.

## Cause

`hand_over_and_exit` exits after every error except `kTimeout`, and a closed connection is `kUnavailable`.

## Fix

The node repeats its request after every transient error, until no active controller has answered for 5 s.
Without any controller, a stop therefore takes 5 s instead of ending at once. A successor starts the wait of 18 s anew, so the limit of 25 s can end the node without a hand-over.

## Test

`test_log_server_waits_for_its_peer_across_a_takeover`.
