# A silent controller ended a log server's wait for its peer

Found by an independent test of these fixes, by a model.

## How it showed

One log server is down, and a second one waits for it after SIGTERM. The active controller becomes silent, and a standby takes over within 2 s. The second log server
exits with `hand_over_failed` 5 s after the last reply, and its logs have no majority. [An earlier fix](bug-takeover-ends-wait-for-log-peer.md) covers only a closed connection.

## Cause

`request_hand_over` waits 25 s for the former controller, and does not read the term again meanwhile.

## Fix

Each request of the hand-over has a short timeout, after which the server looks up the active controller again.

## Test

The case with a paused controller in `tests/faults/test_stop_without_control_plane.py`.

## Cost

None.
