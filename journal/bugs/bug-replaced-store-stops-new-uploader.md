# A replacement of the object store ends an uploader that has just started

**Found by** an independent test of [the fix for other new servers](bug-replaced-store-stops-new-servers.md), by a model. It is no regression.

**Symptom.** The log servers restart, etcd records a marker, and etcd fails at once. The leader uploads archive objects, and a copy that has the
cluster's marker but lacks the last uploads replaces the store. When etcd returns, one log server exits with `etcd_refused`, naming an object under
`metadata/worker-markers/`. `docs/operations.md` promises that a running node treats the store as unreachable. Appends continue on the other two.

**Cause.** By the code, the check of the start is still pending, and `check_new_marker` still requires the worker's own marker.

**Test.** None in the suite. The server exited in 4 of 4 runs that reached the replacement, and in 0 of 2 with 7 s between the marker and etcd's failure.
