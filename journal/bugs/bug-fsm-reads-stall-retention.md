# Two FSM reads a second stop retention under steady writes

**Found by** an independent test of earlier leads, by a model.

**Symptom.** One shard of 500 MiB, `--memory-mib=128`, `direct-io`, `compaction-fanout=2`, 4 MB/s of log with vacuum, a window of 1 s, and 2 reads of
FSM leaves a second. The retention LSN did not advance for 114 s and 89 s, each time until the load ended, and no error was logged. Without the FSM
reads it advances at least every 8 s. With 300 MiB and 1 MB/s there is no stall.

**Cause.** Not confirmed. `read_dependent_value` in `src/storage/fsm/dependent_reader.cc` holds the key's replay lock during a whole replay. The
background builder of FSM images pauses inside it while foreground reads keep `fsm_replay_budget` in debt, and the preparation of retention needs the
same lock.

**Proposed fix.** If that is confirmed, end the pauses of a background replay once another reader waits for its lock.

**Test.** None. The reproduction needs up to 140 s and 5 GB of disk, and depends on the machine's speed.

**Open.** No fix has been attempted.
