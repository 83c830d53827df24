# A replaced follower that has not appended yet fences its successor

Found by an independent test of the connectors' fixes, by a model. Open; no fix was attempted.

## How it shows

A follower starts on an idle source and is paused. Its successor appends. When the first one resumes, it takes over, and the successor exits
with `fenced`. The first one continues the log.

## Cause

[The check for a successor](bug-replaced-follower-returns.md) compares writer epochs. A follower gets one only when its source sends a
record that the log lacks, so that a wrong source fences nobody. Until then it cannot tell a successor from a predecessor.

## Options

A follower could stop if the active epoch exceeds the one at its start. That would also stop a new follower whose idle predecessor happens
to append first, or reopens its writer, so a takeover would fail. The log has to record the order in which followers started.

## Tests

`tests/oracle/test_idle_follower.py`, expected to fail.
