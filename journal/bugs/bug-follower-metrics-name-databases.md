# The follower's metrics name its databases without a token

**Found by** a review of the known limits, by a model, and reproduced. **Open.**

**Symptom.** Any peer of `metrics-host` reads the names of the followed databases from `/metrics` and `/health/ready`, without TLS. By default that is every local user.
The port of a compute is off by default, and has no name.

**Cause.** A follower has only client credentials: no certificate to serve, and no public keys to verify a token.

**No fix has been attempted.** Labels without names would break the alerts, and server credentials for followers are a new feature.

**Test.** `tests/security/test_follower_metrics.py` is expected to fail.
