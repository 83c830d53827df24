# Slowing the writer

## Problem

A shard with a full write buffer unsubscribed, and later caught up on a cursor of its own, which
decodes the whole log for one shard's share. The leader delayed acknowledgements at a lag of 256 MiB.
On a loaded machine this collapsed at 120 MB/s: in one profile, catch-up took 15% of the leader's
thread, beside 20% for live routing, and the commit p99 was 3.3 s. Lag in bytes also says nothing
about the 5 s that a read may wait ([generator.md](generator.md) has such a run).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Delay acknowledgements | The client may have 512 MiB in flight, and all of it is committed anyway |
| Watch the leader's send queue | A slow shard drains it in steps of a megabyte, and looks like a paused one |
| Stop the writer while the oldest unread entry is 0.5 s old | The writer then sends its backlog at its peak rate, which can be seconds of the shard's work |
| A full-or-not flag | Each flush becomes one long commit stall |
| Reports from serving primaries; the leader delays appends before it validates them | Chosen |

The allowed lag is the log that the shard has ingested in the last 0.5 s or so, which bounds it in time
at any rate. A report expires after 300 ms, sooner than a constant writer uses that allowance, so a
paused server delays nothing. A shard that returns has its lag accepted and then reduced by a quarter
of what it ingests, so that it neither stops the writer nor stays behind.

A primary with a full buffer stays on the live stream, and every 20 ms grants 1/32 of what remains of
a reserve. That needs no estimate of the flush rate, or of the shard's share of the log. A shard that
can never flush would stop commits for ever, so it stops reporting after 10 s.

## What the tests found

The first version started its grants only with a regular report, after up to 256 KiB more of log.
With flushes of 300 ms in `tests/simulation/backpressure_test.cc`, shards still used up the reserve and
paused: 1.9 MB of catch-up in 23 s. Grants now start with the first frame that finds the buffer full.
The test's disk was slowed to 500 ms in the same change, because at 300 ms the flushes allowed more
than the third of the full rate that the test expects.

Reports are aligned to multiples of 8 MiB and 100 ms, so the shards of one worker share a write, and
a database below 256 KiB per report sends none.

Three planted defects each fail those tests: no reports, reports that never expire, and reports from
a standby. One wrong guess: with the lag limit lowered to 1 MiB, the tests' "unthrottled" writer was
throttled 60% of the time, because a shard that has ingested everything reports only at the next
8 MiB. The limit has to exceed that interval, and the default does.

## Measurements

One run each, 120 MB/s offered for 8 s after a preload of 512 MiB, 8 shards on one worker with
`--memory-mib 128`, in `/dev/shm`, at a load average near 80 on 32 cores. The later build also has
other changes, among them catch-up on the thread pool and those of [leader-thread.md](leader-thread.md).

| | MB/s | Failed reads of about 4,000 | Longest read | Commit p99 | Catch-up |
|---|---|---|---|---|---|
| Before | 61 | 3,171 | 5.1 s | 5.0 s | 5.8 GB |
| After | 111 | 0 | 0.46 s | 0.75 s | 2.0 GB |

The remaining catch-up is probably due to the reserve of 8 MiB, which is less than the 24 MiB that may
already be on their way when the buffer fills. With four servers of 512 MiB and two workers each,
catch-up fell from 2.1 GB to none, but the writer was never throttled in that run.

## A slow catch-up that reports too rarely

`NewPrimaryThatIsSlowerThanLogPacesWriterBeforeReadsTimeOut` had its longest read at 2.6 s in five of eight traces, and at 3.1 to 3.9 s in the others. That shard ingests a frame of about 210 KB every 150 to 200 ms,
and reported only after 256 KiB. So its report sometimes expired, it counted as a shard that returns, and the writer got another 0.5 s of its own rate.
Treating a slightly late report as a continuation gave 2.6 to 3.1 s. A replica for which reads wait during its first catch-up now reports whatever it has ingested, every 100 ms: 2.6 to 2.9 s in twelve traces.
