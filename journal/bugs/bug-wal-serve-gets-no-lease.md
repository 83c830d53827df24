# `wal serve` holds no lease for a client in the segment of the retention LSN

**Found by** an independent test of the connectors, by a model.

**Symptom.** The retention LSN is within the current segment, as in every database that writes less than a segment in its window. `pg_receivewal`
connects, and is paused for longer than the window. No lease is listed, and the stream ends with `index=51 is below first_index=824`.

**Cause.** `WalStream::run_stream` in `src/wal_server/wal_stream.cc` rounds the LSN down to its segment's start, and `add_lease` refuses an LSN below
the retention LSN. The stream only logs `lease_failed`.

**Proposed fix.** Lease the greater of that LSN and the retention LSN. The log releases only whole segments.

**Siblings.** [A compute's first transaction](bug-first-transaction-gets-no-lease.md). A client that [reports no flushed
LSN](bug-receivewal-stops-retention.md) never gets a later lease either.

**Test.** `test_client_in_the_segment_of_the_retention_lsn_gets_a_lease` in `tests/compute/test_wal_serve_leases.py` is expected to fail. It checks
the lease, not the later loss.

**Open.** No fix has been attempted.
