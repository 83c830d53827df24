# The S3 requests of an upload grow with the number of workers

**Found by** a review of the object store, by a model.

**Symptom.** 32 shards flush once to MinIO, through a counting proxy that adds 30 ms to each request. One run each, on a loaded machine:

| Workers | Uploads (PUT) | COPY | LIST | GET | DELETE | Requests for each upload | Cluster markers | etcd requests |
|---|---|---|---|---|---|---|---|---|
| 2 | 96 | 159 | 206 | 256 | 160 | 9.1 | 10 | 253 |
| 32 | 98 | 725 | 467 | 1,866 | 818 | 40.6 | 261 | 1,827 |

The target is three. With 32 workers, markers continue for 13.9 s after the last upload.

**Cause.** An upload takes five requests without any marker: the PUT, the COPY, LIST and DELETE of its receipt, and the LIST of `check_object_exists`.
`GuardedObjectStore::advance_marker` then repeats until that worker wins a compare-and-swap on one etcd key, so the attempts grow quadratically.

**Options, none built.** A worker could accept another worker's later marker. That needs a proof that the marker was written to a store that had this
worker's upload; `advance_store_marker` checks only the caller's own. A backoff after a conflict would lengthen the time in which only the uploader refuses an older copy.
