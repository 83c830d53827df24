# A store that refused all uploads moved a shard from server to server

**Found by** an independent test of these fixes, by a model.

**Symptom.** S3 answered every PUT with 403. A shard visited three servers in 40 s, and lost its cache each time.

**Cause.** Since [servers probe uploads](bug-shard-server-cannot-upload.md), one with a failed flush is degraded. The controller tells a common outage from a
server's own by a probe, but that one only listed. Servers with nothing to upload counted as healthy.

**Fix.** The controller makes the same upload probe.

**Test.** `tests/faults/test_common_store_outage.py`.

**Cost.** About one PUT and DELETE per second for each degraded primary that awaits its successor. While the store refuses uploads, a server with a failed disk keeps its
shards, as in any other outage of the store.
