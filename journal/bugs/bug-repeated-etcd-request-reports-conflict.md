# One lost reply of etcd made a cluster refuse its own object store

**Found by** an independent test of these fixes, by a model.

**Symptom.** A connection to etcd closed after the commit of a store marker, before the reply. The worker logged `object_store_refused`, and after a restart
every node exited with "the object store may be an outdated copy". No worker could advance the marker, since that needs the present one.

**Cause.** libcurl sends a request again, a POST too, if a reused connection closes before any response. The repetition failed the condition that the first
transmission had changed, so `commit` returned `kConflict` for a transaction that had taken effect. `advance_store_marker` took that for "no effect", and
removed the recorded marker. `propose_store_identity` would have removed a new cluster's identity object in the same way. The simulator has no libcurl, so
it could not show this.

**Fix.** The HTTP client counts a request's transmissions. If a condition fails in a repetition, the etcd client returns `kUnavailable`, which every caller
already treats as an unknown outcome. Reading the marker again after a conflict would have fixed one caller only. Forbidding the repetition would fail
requests that merely meet the close of an idle connection.

**Test.** `tests/faults/test_lost_etcd_reply.py`.

**Cost.** The other transactions of that batch get `kUnavailable` too.
