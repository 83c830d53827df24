# A store that was slow for everybody made shards alternate between servers

**Found by** an independent test of these fixes, by a model.

**Symptom.** With 1.5 s for each S3 request, one migration caused 8 more in 90 s. Only unreleased code had this.

**Cause.** A slow manifest starts a worker's probe, whose six requests outlast the 3 s after which it reports itself degraded. The controller's own probe had no
time limit, so it succeeded, and the server was drained. The target then loaded a manifest too.

**Fix.** After its probe the controller waits twice that probe's duration more, and spares every server that is healthy at any moment meanwhile. A time limit
for its probe was rejected: a slow store would then keep shards on a server with a failed disk.

**Test.** `test_slow_store_moves_no_shard`.

**Cost.** A drain starts later while the store is slow.
