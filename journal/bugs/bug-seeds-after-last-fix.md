# Seeds of the simulator that fail after the last fix

Found by the seeds from 11,000,000 on, with the last change of a server before version 8's release. The run was ended after about 51,000 of the planned 100,000, of which nine failed.
**Open;** no fix was attempted. None reports a wrong or lost answer.

| Seed | Failure | What is known |
|---|---|---|
| 11036553 | The run never ends | A log server's disk is full, and then unwritable. Virtual time stops, and one sample of the stack is in `JournalCleaner::prepare_release`, so the cleaner probably repeats without a wait. [Since fixed](bug-cleaner-visits-skipped-segments.md) |
| 11042821, 11044683 | After an overload, reads are still refused as `overloaded` | Not traced |
| 11048920, 11051447 | A slow read of every key, and a shard behind its writer, as in the next two rows | Not traced |
| 11015727, 11033530 | After an overload, a read of the newest LSN fails, because its shard has not replayed that far | The shard servers still run 16 times slower, and the shard is 179 and 56 kB behind the writer. So the writer was not slowed enough; why was not traced |
| 11036266 | After an overload, reading every key succeeds, but takes 6.6 s against a limit of 5 | The symptom of [a backlog that takes all hedges](bug-two-seeds-recover-slowly.md#seed-7011363-a-backlog-takes-all-hedges). Not traced |
| 11029930 | The tests' comparison of the newest-version cache with the layers aborts | Both have the same VM page, from one delta at `0/1112A88`. Only the cache knows of a barrier at `0/1106918`, so their `history_start_lsn` differ |

The last resembles [a drop that only one replay has received](bug-absent-key-differs-in-history-start.md), whose exception covers only keys without a later piece. With that field ignored, the seed runs to its end, and all of its
2,443 reads are right. The scrub of the cache uses the same comparison, so by the code it would log `newest_cache_mismatch`. Ignoring the field was not kept, because a quarantine depends on it.

**Tests.** `simulated_open_seed.*` expect these failures, except that of 11036553, which takes 120 s of CPU time to fail. A change of a server shifts their traces, so a pass does not show a fix.

## The seeds are no longer expected failures

One more etcd request at a node's start made seven of the eight seeds pass, and version 9 alone two of them. Neither change
touches an overload, so a seed shows these bugs only for one commit. They reproduce at ef6f69b9, and their causes need directed tests.
