# A replacement of the object store ends an uploader that has just started

**Found by** an independent test of [the fix for other new servers](bug-replaced-store-stops-new-servers.md), by a model. It is no regression.

**Symptom.** The log servers restart, etcd records a marker, and etcd fails at once. The leader uploads archive objects, and a copy that has the
cluster's marker but lacks the last uploads replaces the store. When etcd returns, one log server exits with `etcd_refused`, naming an object under
`metadata/worker-markers/`. `docs/operations.md` promises that a running node treats the store as unreachable. Appends continue on the other two.

**Cause.** By the code, the check of the start is still pending, and `check_new_marker` still requires the worker's own marker.

**Fix.** Once a process has written a marker of its own, the check of its start no longer requires that series. The store has had the marker of the previous
process then, since every upload checks it. Uploads, removals and listings still require the newest marker, so the copy is refused as before. It costs nothing.

**Test.** `StoreIdentityTest.ReplacementAfterItsOwnUploadIsNoErrorOfAWorkersStart`. Its first version passed without the fix, because it did not wait for the read
of etcd that the outage had delayed. The case with real processes was not repeated. Before the fix, the server exited in 4 of 4 runs that reached the replacement, and in 0 of 2 with 7 s between the marker and etcd's failure.
