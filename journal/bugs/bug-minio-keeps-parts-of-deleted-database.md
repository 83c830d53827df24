# MinIO keeps the parts of a deleted database's interrupted upload

**Found by** [an independent test](../independent-test-of-the-object-store.md), which a model ran. **Fixed, except after a restart of MinIO.**

**Symptom.** A shard server was killed during the multipart upload of a layer of 78 MB to MinIO. After `database delete` every object was gone, but the parts, which contain pages, stayed in
`.minio.sys/multipart`. No event reported them. The manual promised erasure from the object store within 2 minutes, and now states this exception. No read returns the parts.

**Cause.** The deletion finds such uploads with `ListMultipartUploads` for the prefix of the database. MinIO takes that prefix for a whole key, and returns no upload. It removes stale uploads by itself after a day.
Release 0.4.0 sent each layer in one request, so it left no parts.

**A related gap, found by reading and not reproduced.** `S3Uploader::abort_uploads` takes every error response for a refusal by policy, including `NoSuchUpload` for an upload that its server has just aborted,
and status 503. It then logs `s3_upload_abort_refused`, skips the remaining uploads and reports success. Only a later pass of the deletion, or the lifecycle rule, removes those.

**Fix.** The deletion also lists the uploads without a prefix, which MinIO of January 2025 answers, and aborts those of the database. That list is assumed to be in MinIO's memory, so a restart would empty it; this was not tried.
An empty object beside each running upload would cover that too, for two more requests for each layer above 64 MiB. `NoSuchUpload` now counts as success, and a server error or throttling fails the pass, which is repeated.

**Tests.** `tests/faults/test_interrupted_multipart_upload.py`, and `S3MessageTest.OnlyPermanentErrorsAreRefusals`.
