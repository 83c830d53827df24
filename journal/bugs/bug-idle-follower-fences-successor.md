# A replaced follower that has not appended yet fences its successor

Found by an independent test of the connectors' fixes, by a model. Fixed.

## How it shows

A follower starts on an idle source and is paused. Its successor appends. When the first one resumes, it takes over, and the successor exits
with `fenced`. The first one continues the log.

## Cause

[The check for a successor](bug-replaced-follower-returns.md) compares writer epochs. A follower gets one only when its source sends a
record that the log lacks, so that a wrong source fences nobody. Until then it cannot tell a successor from a predecessor.

## Options

A follower could stop if the active epoch exceeds the one at its start. That would also stop a new follower whose idle predecessor happens
to append first, or reopens its writer, so a takeover would fail. The log has to record the order in which followers started.

Opening the writer at the start would record it, but a follower of a stale source would then fence a working one. A new kind of log
entry would change the stored format, for a question on which no data depends.

## Fix

A follower whose source has sent a new record announces its uptime to the leader, before it opens its first writer and then four times
a second. The leader orders the followers on its own clock, in memory, and tells each whether a later one exists. That ends a follower without
an epoch with `fenced`. A delayed request makes a follower seem younger, so the leader keeps the earliest estimate, and the follower asks again after
1 s. It does the same if the writer has changed since its start, because a new leader may not have heard from the successor yet.

A follower that is paused between this check and the opening of its writer still takes over. So does one whose successor is silent
while the leader changes.

## Tests and cost

`tests/oracle/test_idle_follower.py`. The first append takes two more round trips, and 1 s more if another writer was opened since the start.
