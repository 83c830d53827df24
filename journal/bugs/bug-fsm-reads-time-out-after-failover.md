# FSM reads time out after failovers on a small server

**Found by** a model, in the [independent test of uploads and local tails](../independent-test-of-uploads-and-tails.md). Open. Release 0.4.0 has it too. No answer was wrong.

**Setup.** Two shard servers with one worker and 128 MiB each, and MinIO. `pagestore bench` wrote the preset `churn` to 200 MiB on 6 shards with stripes of 64 pages.
The servers were killed in turn, and MinIO was paused for 2.5 s at times. All processes shared four cores of an overloaded machine.

**Symptom.** After a failover or restart, the median read of an FSM leaf took 10 to 30 s for the rest of the run, and some failed at the client's deadline. Some reads of sizes also took 30 s. The p99 of other page reads stayed below 4 s.

| Program | Log, MB/s | FSM reads/s | Faults | Failed reads |
|---|---|---|---|---|
| This code | 8 | 20 | None | 0 |
| This code | 8 | 20 | Kills, splits, a move, damaged files of secondaries | 532 |
| This code | 8 | 20 | Kills, splits, a move | 36 |
| 0.4.0 | 8 | 20 | The same, but its move took 19 s, so it had one kill less | 1 |
| This code | 5 | 2 | Kills, a merge, damaged files of secondaries | 15 |
| This code | 5 | 2 | Two kills | 0 |
| 0.4.0, at the same time | 5 | 2 | The same | 18 |

Each row is one run of 40 to 55 s, so the table does not rank the programs.

**Cause.** Not traced. In a profile of one second, the restarted worker's largest items were the decoding and decompression of data blocks, and both workers got only 40% of a core.
A likely cause is that FSM entries stay unresolved, so that each read replays heap pages that are not cached.

**Test.** None, because the outcome depends on the available CPU time.
