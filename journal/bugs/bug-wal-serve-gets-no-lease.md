# `wal serve` holds no lease for a client in the segment of the retention LSN

**Found by** an independent test of the connectors, by a model.

**Symptom.** The retention LSN is within the current segment, as in every database that writes less than a segment in its window. `pg_receivewal`
connects, and is paused for longer than the window. No lease is listed, and the stream ends with `index=51 is below first_index=824`.

**Cause.** `WalStream::run_stream` in `src/wal_server/wal_stream.cc` rounds the LSN down to its segment's start, and `add_lease` refuses an LSN below
the retention LSN. The stream only logs `lease_failed`.

**Fix.** A stream leases its client's position, or [the retention LSN](bug-first-transaction-gets-no-lease.md) if that is higher. The log releases
only whole segments below it. The first request no longer waits for 0.5 s.

**Siblings.** A client of a branch had no lease of the WAL that it read from an ancestor. It now has one until it has passed the branch point.

**Test.** `test_client_in_the_segment_of_the_retention_lsn_gets_a_lease` and `test_client_of_a_branch_gets_a_lease_of_the_inherited_wal` in
`tests/compute/test_wal_serve_leases.py`. They check the lease, not the later loss.

**Cost.** Clients no longer share the LSN of a segment's start, so each has up to five leases ([the limit](bug-lease-quota-prevents-replica-start.md)).
