# Two FSM reads a second stop retention under steady writes

**Found by** an independent test of earlier leads, by a model.

**Symptom.** One shard of 500 MiB, `--memory-mib=128`, `direct-io`, `compaction-fanout=2`, 4 MB/s of log with vacuum, a window of 1 s, and 2 reads of
FSM leaves a second. The retention LSN did not advance for 114 s and 89 s, each time until the load ended, and no error was logged. Without the FSM
reads it advances at least every 8 s. With 300 MiB and 1 MB/s there is no stall.

**Cause.** The preparation of retention slept after each FSM key until `retention_budget` was paid. Foreground replays are charged to that budget
and never wait, so they kept it up to 2 s in debt. A log of the keys showed images of 1 to 5 ms, each followed by a sleep of 0.6 to 2 s, for over a thousand keys.

**Wrong guess.** The report suspected the replay lock, which the background builder of images held during its pauses. That does delay reads and
retention, as a simulation with a refused chain budget shows, so a background replay now releases it first. But with only that change, the stall remained.

**Fix.** After a key, `image_keys` in `src/storage/compaction/retention.cc` sleeps at most for the reads that were charged during that key's image,
at an eighth of the budget's rate, because eight keys are imaged at once. Its own reads so stay within the budget.

**Test.** `RetentionDoesNotPayForForegroundReadsAfterEachKey` and `RateLimitOfABackgroundImageDelaysNeitherReadsNorRetention` in
`src/storage/layered_store_test.cc`. The load was repeated with 250 MiB, where the stall showed in 3 of 3 runs before the fix.

**Cost.** Under FSM reads, retention can add its 1,000 device reads a second to theirs. A long chain can be replayed once more.
