# `node` commands timed out on a slow object store

**Found by** an independent test of these fixes, by a model. It was a regression.

**Symptom.** With 100 ms for each S3 request, `node drain` and `node undrain` failed after 30 s, although the change had taken effect.

**Cause.** Each attempt of the client has 2.5 s, and each waited for a new backup of the cluster. [Confirmed listings](bug-upload-to-foreign-s3-server.md) and
[the workers' markers](bug-nodes-on-two-copies-of-the-store.md) had made a backup slower than that.

**Fix.** An attempt succeeds at once if the last backup has the present records of the servers. Fewer requests or a longer attempt would only have moved the limit.
Two backups must still fit into the command's 30 s.

**Test.** `tests/faults/test_node_command_with_slow_store.py`, with 250 ms for each request. It took 6 to 10 s in eight runs, and once 23 s.
