# The follower's metrics named its databases to every local user

**Found by** a review of the known limits, by a model, and reproduced. **Fixed** by a new default.

**Symptom.** Any peer of `metrics-host` read the names of the followed databases from `/metrics` and `/health/ready`, without TLS. By default that was every local user.

**Cause.** A follower has only client credentials: no certificate to serve, and no public keys to verify a token.

**Options.** The first four tried to keep the port open by default:

| Design | Obstacle |
|---|---|
| An opaque value of the label `database` | Built and discarded: an alert no longer says which database has stopped |
| The database's ID as the label | A follower that cannot reach the cluster has no ID, and must raise the alert |
| The controller verifies the scraper's token | The token crosses the port in plaintext, and the metrics end during an outage of the controllers |
| A node's credentials for the follower | They give it every right on every database |
| No port unless the operator asks for it, as for a compute | Chosen |

Either `metrics-host` or `metrics-port` opens the port. Requiring `metrics-port` would have silently ended the scrapes of every file that sets only the host. The package's file has both as comments.
The other ports without a token name no database: a node's metrics on loopback have no such label, and a compute's port is off by default.

**Test.** `tests/security/test_follower_metrics.py` lists the listening sockets of a network namespace.

**Cost.** A follower with the default or the package's unmodified file raises no alert until the key is added.
