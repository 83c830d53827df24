# Checksums between the log's disk and its readers

## Problem

A payload that was read from the journal was checked against its CRC, but one in the 64 MiB cache was not. The router, the
archive and the wire each compute a new checksum, so a bit flip in the cache became valid data.

| Gap | Now |
|---|---|
| Cached payloads, for commits, replication, reads and uploads | One accessor checks the CRC. A mismatch is a cache miss, so the journal, a peer or the archive supplies the entry |
| A follower stored what it received, under a frame CRC that the sender had just computed | It checks the payload's CRC, and a refusal makes the leader send again |
| A repair from the archive compared only the entry's position | It also compares the CRC in the journal's metadata |
| An abridged record no longer has the bytes that its WAL CRC covers | The chunk has a CRC of its content, computed as each record is validated and checked at each decoding |

## Options

Verifying the WAL's own CRCs in the router would cover neither imports, digests nor page headers, and is a pass for each record
instead of one for the entry. Checking once, when an entry is committed, would miss the readers that come seconds later. I kept
the check at each use. Its cost, one CRC-32C pass for each reader, was not measured.

Each of the three tests in `log_checksum_test.cc` fails when the comparison is removed. A flip between a check and the
following copy, a window of microseconds to milliseconds, is still not detected.
