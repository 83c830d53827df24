# The follower's metrics name its databases without a token

**Found by** a review of the known limits, by a model, and reproduced. **Open.**

**Symptom.** Any peer of `metrics-host` reads the names of the followed databases from `/metrics` and `/health/ready`, without TLS. By default that is every local user.
The port of a compute is off by default, and has no name.

**Cause.** A follower has only client credentials: no certificate to serve, and no public keys to verify a token.

**Attempt.** A prototype gave the label `database` an opaque value. The query by name that `deploy/metrics.md` promises then finds no series, and an alert no longer says which database has stopped.
It was discarded. `/health/ready` has the same promise. These designs were only considered:

| Design | Obstacle |
|---|---|
| The database's ID as the label | A follower that cannot reach the cluster has no ID, and must raise the alert |
| The controller verifies the scraper's token | The token crosses the port in plaintext, and the metrics end during an outage of the controllers |
| A node's credentials for the follower | They give it every right on every database. Credentials that only serve and verify are a new feature |

**Test.** `tests/security/test_follower_metrics.py` is expected to fail.
