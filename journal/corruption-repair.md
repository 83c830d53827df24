# Repair of corrupt bytes

## The problem

CRCs already kept corrupt bytes from being served, but a damaged stored block failed its reads for
ever and stopped its layer's compaction, a damaged manifest stopped its shard, and nothing read cold
data. A page that failed verification was not remembered.

## Options

Only the chosen ones were built. The others were rejected by reasoning, so they have no numbers.

| Decision | Rejected | Chosen |
|---|---|---|
| Unit of repair from the log | Rewind the shard to its last intact layer and ingest again: it stops serving, and the published position would decrease. One image for each key: the history stays unreadable, and a lost block's keys are unknown | One layer, as the union of its intact blocks and of its range of the log. The intact blocks keep the images that the log cannot reproduce |
| End of a failed key's quarantine | The next base in the chain: a shard's own image can derive from the wrong value | `Value::history_start_lsn`, which only a full-page image or a barrier advances, and which images and cached pages carry |
| End of a lost range's quarantine | The same rule: it would hide hot pages whose newer images predate the damage | Any base at or above the layer's last LSN, while merges build no image across the range |
| When to give a block up | At once: an unmounted object store would turn into lost layers, which the collector then deletes | After an hour, keeping the damaged object. A manifest is never given up |
| Scrub of layers | Walk the index and check each block | One CRC for each file in the manifest, and a comparison of the cached chunks with the same bytes |
| Scrub of journals | Check each entry's payload: it misses frame headers and directories, which only a restart reads | Parse each segment as recovery does, and let the cleaner replace a damaged one |

## Faults

Seeds 1 to 40 of `corruption_test.cc`, at the commit that added the test on real processes. A fault
counts only if it changes a byte. One file can get several faults before its repair, and some are
deleted before anything reads them, so there are fewer repairs than faults.

| Target | Faults | Repairs |
|---|---|---|
| Cached layer | 3,761 | 2,505 from the object store |
| Stored layer | 2,688 | 2,655 from the local copy, 32 from a replica, 414 from the log, 7 by compaction; shards that share a file each repair it |
| Manifest | 1,337 | 1,065 from memory, 3 from a replica, 27 from the log |
| Journal | 1,290 | 1,020 |
| Archive | 3,025 | 2,461 |
| Cached page (bit flips) | 5,464 | 2,421 |
| Frame | 2,022 | |

None of 57,075 answers was wrong, and 183 reads failed with `kCorruption` while faults were being
injected. Only one log server's journal is damaged in a run, so that each entry keeps a copy. With a
retention of 1 s, where much damage is beyond repair, 1,077 reads failed and none of 18,266 answers
was wrong.

## Bugs that the tests found

- The scrub skipped the archive while its leader knew of no archived entry, although objects existed.
  One seed of 400 left a damaged object.
- The rebuild of a key missed a dropped piece that was the only one of its entry: no layer covers an
  entry without pieces. It now extends layers over such gaps.
- On real files the scrub did not notice deleted layers, because the directory store keeps objects
  open. The simulator has no such cache. `ObjectStore::close_object` now precedes each check.
- Unexplained: in the first run on real processes, two tests stalled for 100 s at about their first
  `pagestore scrub`. It did not recur in more than 30 runs of those tests, nor in 120 fresh
  clusters that were loaded, split and scrubbed.

## Cost

The machine was loaded by other builds (load average 12 to 18 on 32 cores). The main job at a tenth of
its scale, without its split, ran for 6 s on two one-worker shard servers, alternately without a
scrub and with back-to-back passes at the default 8 MiB/s.

| Read latency, µs | Without | With |
|---|---|---|
| p50 | 46, 40, 43 | 42, 44, 45 |
| p99 | 147, 109, 145 | 125, 117, 193 |

The spread between equal runs exceeds 10%, so this shows no effect and does not prove a bound of 10%.
The files were in the kernel's cache.

A shard server spent 0.7 to 1.1 ms of CPU for each scrubbed MiB, of which 0.3 to 0.4 ms on its event
loop, which is 0.3% of the loop at the default rate. A log server spent 0.4 to 0.5 ms. A first
measurement at 100 MiB/s gave 6 ms for the shard server with busy polling on; the lower figures are
with `--busy-poll-us 0`.
