# `wal append --until-lsn` with the primary's LSN takes abandoned records of a lagging standby

**Found by** reading, by a model, as [the remaining assumption](../proven-wal-end.md#remaining-assumption) of the stated end. Reproduced. **Partly fixed; no complete fix is possible.**

**Symptom.** A rewound standby has received one commit of the new timeline, and stops. The primary commits again. `wal append` of the standby's `pg_wal` with the primary's flush LSN stores a commit of the abandoned timeline.
The manual requires the LSN of the server that writes the directory.

**Cause.** The standby's last page has [abandoned records after the received ones](bug-append-takes-abandoned-records.md), and one of them ends at the stated LSN.

**Proof.** A record has no timeline, and its CRC covers only its own bytes and the LSN of its predecessor. So a new primary can write the same bytes as the abandoned record: the same statement, with the next transaction ID,
and a clock that gives the same commit time. A standby that has received this record has the same `pg_wal`, and its own replay LSN is the stated one. Its `pg_control` can be equal too, because a running or
crashed standby updates that only when it writes a page. The command has the same input in both cases, and the second is the documented use.

| Partial evidence | Objection |
|---|---|
| Commit times that decrease | They also do so between concurrent commits and after a step of the clock, and most records have no time |
| `minRecoveryPoint` of a stopped standby | It can be below the replayed LSN after a clean shutdown too, and `pg_rewind` sets it beyond the copied WAL |
| Never append the last page on a later timeline | Withholds the newest commits of every healthy standby after a promotion |

**Second reading, by a model.** The proof holds: no check of the directory is complete. Its two inputs need equal commit times to the microsecond, so it does not exclude a check that finds most real cases,
such as a commit whose time precedes the timeline's end-of-recovery record. A step of the clock would make that check refuse valid WAL.

**Partial fix.** That check is now built (`src/wal_source/commit_time_check.cc`). A promoted server has received the records that it recycles before its promotion, so their commits are older than the timeline's first record,
unless the two machines' clocks differ by more. The last page is refused if it has such a commit or abort. Comparing with the previous commit instead would refuse concurrent commits.

It misses a directory without the segment of the promotion, a stated LSN before the first abandoned commit, and commits of an old primary that kept running.

**Cost.** If the new primary's clock is stepped back to before its promotion, the last page of a standby's WAL is refused until a later page exists.

**Test.** `test_lsn_of_the_primary_takes_no_abandoned_record_from_a_lagging_standby` in `tests/oracle/test_abandoned_records_in_standby_wal.py`. Its case without the promotion's segment is expected to fail.
It pauses the background writers, whose records could hide the bug.
