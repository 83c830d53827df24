# `wal append` reports a diverged history for a standby that is behind the log

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** The log is ahead of a standby, but its last record starts in the standby's last WAL page, which is in a recycled segment.
`wal append` of that `pg_wal` should do nothing. It exits with status 1 and `diverged history: the log's record has CRC=0x2bb11ec4, but the
source has 0x78787878 there`. The log is unchanged. With `wal_recycle = off` on the standby, the exit status is 0.

**Cause.** A WAL receiver does not zero the rest of its last page. `SegmentReader::check_last_record` takes any nonzero bytes of a written page
for the record's CRC. The fix for [recycled bytes](bug-recycled-bytes-in-standby-wal.md) covers only the bytes after the log's end.

**Test.** `tests/oracle/test_stale_standby_wal.py`.

**Closed in 0.3.0** by [requiring the end of the WAL](../proven-wal-end.md). The CRC is compared only below the stated end or the last written page. The tests are no longer expected to fail.
