# A failover of many shards reads the archive many times

**Found by** [an independent test](../independent-test-of-archived-tails.md), by a model. Open. No answer was wrong.

**Symptom.** A database has 384 shards on three servers, and the store is the S3 model. One server is killed and erased, and a client reads 2,000 pages.
Passes are `stream_catch_up_bytes_total` over the bytes of the log. Each row is one run on four cores of an overloaded machine, so only the counts compare well.

| Log | Release | Passes | GETs of the archive | Seconds |
|---|---|---|---|---|
| 63 MB in the journals | This | 1.0 | | 2.3 |
| The same | 0.4.0 | 1.3 | | 2.2 |
| 84 MB in entries of 260 KB, mostly archived | This | 9.7 | 206 | 13 |
| The same | 0.4.0 | 17.6 | 1,763 | 50 |
| 84 MB in entries of 2.1 MB, mostly archived | This | 11.1 | 1,098 | 33 |
| The same | 0.4.0 | 22.7 | 3,166 | 52 |
| The same, after all three servers are erased as well | This | 41 more | | 56 |
| The same | 0.4.0 | | | Over 60 |

So the read-ahead has helped. But this was a rare case in 0.4.0, and is now the usual one: with 384 shards, [the limit on unflushed log](../requests-follow-bytes.md#the-limit-on-unflushed-log) is 8 GiB, and the journals hold 1.5 GiB. That size was not run.

**Cause.** Not traced. A catch-up cursor waits only about 1 s for those behind it, and a step from the archive is slow, so the cursors of shards that open at different times probably never merge.

**Test.** None. The count depends on the order in which real processes subscribe.
