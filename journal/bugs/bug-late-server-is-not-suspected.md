# A log leader whose replies became late gradually was not replaced

**Found by** an independent test of these fixes, by a model.

**Symptom.** A proxy raised the delay of the leader's replies to 1 or 1.8 s within 5 s. It stayed the leader beside two healthy followers. Only unreleased code had this.

**Cause.** Since [pings overlap](bug-full-link-causes-elections.md), replies kept arriving at the usual interval, and each ended the silence, however old its request was.

**Fix.** A reply that took over 900 ms does not end the silence of a server that is up. A smaller lasting delay is still tolerated, because a full link causes one.

**Test.** `tests/faults/test_late_replies.py`.

**Cost.** None.
