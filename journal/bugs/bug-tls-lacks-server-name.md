# TLS connections sent neither a server name nor `close_notify`

**Found by** a review of the known limits, by a model, and reproduced. Fixed.

**Symptom.** A proxy could not route by the server name, and a strict peer saw every close as a truncation. The frames have lengths, so no truncation went unnoticed.

**Cause.** `TlsSession` called neither `SSL_set_tlsext_host_name` nor `SSL_shutdown`.

**Fix.** A client sends a host that is no IP address as the server name. Clients, workers and `wal serve` send the alert at a close, unless output is pending or the socket is full.

**Tests.** `tests/security/test_tls_conventions.py`.

**Cost.** One more `send` for each connection.
