# The manual's `pg_receivewal` command stops retention

**Found by** an independent test of the connectors, by a model.

**Symptom.** With a window of 2 s, the lease `wal-serve` was still renewed at the stream's first LSN 130 s after the client had completed three
segments. With `--synchronous`, it advances.

**Cause.** Without a slot or `--synchronous`, the client reports no flushed LSN. `WalStream::receive_feedback` in `src/wal_server/wal_stream.cc`
ignores the written LSN.

**Fix.** If a client reports no flushed LSN, the stream leases its written one. The log keeps that whole segment, and `pg_receivewal` has synced the
earlier ones.

**Test.** `test_lease_follows_a_client_that_reports_no_flushed_lsn` in `tests/compute/test_wal_serve_leases.py`.

**Cost.** None.
