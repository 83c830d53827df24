# An archive that falls behind

## Problem

I slowed the writes of the object store on purpose, to protect the journal. Commits then fell 16 and 27 s
behind, and the disk had 1.0 to 1.9 GB/s of reads, in a job that reads nothing. A milder slowdown kept a commit
p50 of 10 ms for 12 s. Any slow S3 server would cause the same.

Three things fed each other:

1. The leader uploaded in waves of four objects, and started a wave only after the previous one. At 64 MiB of lag the
   entries had left its cache, so it read them from the journal.
2. At 256 MiB, each follower's cleaner needed its oldest segment, and archived the same entries too.
3. The journals grew, and each new segment is written twice.

## Options

| Option | Outcome |
|---|---|
| A longer retained journal | Not built: it only moves the threshold |
| Only the leader archives | Not built: a follower must be able to free its journal without one |
| **A sliding window of six uploads, and followers wait while the archived index advances** (7086ec3) | Kept |

In the simulator, with 300 ms for each call of the store, 97 objects took 287 uploads before and 99 after. The two
are the tail, which is smaller than an object. My first version took 123: the leader announced its progress only with
new entries, so the followers timed out once the appends had ended.

With the same slowed writes as at first, the main job then kept 120 MB/s with a commit p99 of 4.2 ms and read nothing.
That run also had the compressed archive, which is 0.57 of the size.

## The journal during a split

Keeping every segment while a split is staged ([large-split.md](large-split.md)) grew all three journals, and their
release removed dozens of files at once. Once the split took 2.6 s, five of six runs had a commit p99 of 17 to 31 ms;
where I traced them, the slow commits followed the cutover. Now only the leader keeps segments, only until the children have
read past them, and surplus files go one in 100 ms (f0bee97). Four of the next eight runs had a commit p99 of 2.1 to 3.6 ms. One had a busy host, and
three had their slow commits at the end of the run, far from the split.
