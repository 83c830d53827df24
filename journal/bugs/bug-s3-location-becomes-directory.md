# A mistyped S3 location became a local directory

**Found by** a model that evaluated release 0.2.1 as a user.

**Symptom.** `--object-store 127.0.0.1:9000/bucket`, `http:/HOST/BUCKET` and a literal `${BUCKET_URL}` each started a cluster that stored everything
below its working directory, on one disk. `--check-config` accepted them. `BUCKET//PREFIX` started a cluster in which every `database create` timed out,
because MinIO drops the slash and no listed key had the prefix.

**Cause.** Whatever lacked `://` was a path, and nearly every text is a valid relative path.

| Option | Result |
|---|---|
| Refuse what resembles a URL | `s3.example.com/bucket` and `minio/bucket` resemble a path just as much |
| Require `file://` | Every existing configuration would have to change |
| Require that the directory exists | Breaks the packaged configuration and `cluster up` |
| **Require `/`, `./` or `../`, and no `$`** | Chosen. Any other path is accepted only if it already has a store, so an existing cluster starts unchanged |

One function decides for nodes, `--check-config`, `cluster up`, `bench` and `metadata recover`. A prefix with an empty, `.` or `..` component is refused.

**Tests.** `tests/cluster/test_store_location.py` and `test_invalid_node_options.py`.

**Cost.** A new store at a relative path needs `./`.
