# The log leader's thread

## Problem

One event loop receives, validates, replicates, journals, routes and streams a database's log. At
120 MB/s it was about 75% busy: routing 22 points, validation 9, socket sends 18, copies 10, CRCs 5.
The goal was half of that.

All figures are `perf record -e cpu-clock` samples of that thread, in microseconds per MB of WAL, for
the main job's mix on a 256 MiB database in `/dev/shm`. **The machine was overloaded** (load average 60
to 150 on 32 cores), which inflates every cost, and makes the latencies and rates of these runs
meaningless. Builds ran alternately, three times each. Time spent polling is left out.

## Changes

| Change | Offered MB/s | Part of the thread | Without | With |
|---|---|---|---|---|
| Route on another thread | 240 | Routing and wakeups | 937, 1,274, 1,465 | 177, 213, 303 |
| | | All | 3,784, 4,588, 5,634 | 3,102, 3,391, 3,910 |
| Send large fields without a copy | 240 | Copies and CRCs | 369, 372, 435 | 319, 331, 383 |
| Reno instead of BBR | 120 | `sendmsg` | 2,224, 2,428, 3,069 | 1,532, 1,630, 1,965 |
| | | All | 4,904, 5,206, 6,332 | 4,066, 4,352, 4,892 |

The medians give 26%, 1% and 16%, or about 38% together. The goal was missed. What remains is mostly
the kernel's: eleven sends for each append, which on loopback include the receiver's TCP processing.

**Routing on another thread** (`LiveCursor`). The loop takes the batches at the commit: it waits if
the other thread is in that entry, and routes the entry itself if the thread has not started. So no
state of a subscriber became asynchronous, a commit costs no further wakeup, and the simulator simply
never starts the thread. The price is CPU time: that thread needs 1,439 to 1,873 where the loop needed
836 to 1,322, with its sleeps and with an entry that is in another core's cache. Entries below 16 KiB
stay on the loop. Rejected on paper:

| Option | Why not |
|---|---|
| Validate and route in one pass | Least CPU time, but routing would precede replication and add to each commit |
| Hand the decoded records to the router | Saves the second decoding only, a tenth of the thread |
| Archive on a follower | The leader's loop only collects references to cached entries for it |

**No copy** (`encode_split`). The guess was that this would remove most of the 10 points of copies.
The build without it was also a few commits older. It gained little: the CRC of each frame, which remains, now takes the cache misses.

**Reno.** This kernel's default is BBR. One profile had 192 samples where `tcp_write_xmit` enables
interrupts, presumably after arming the pacing timer, beside 539 in wakeups of peers. CUBIC is not
allowed to unprivileged processes here. The benchmark's floors use Reno too. On a lossy long-distance
link Reno is slower than BBR; that was not measured.

## The router itself

Nanoseconds per record, decoding included; the minimum of 40 passes over each of 100 entries, in a
temporary program, three runs. Validation takes 42 to 44. The batches are identical in all rows.

| Cumulative change | ns |
|---|---|
| None | 92.3-95.1 |
| `memcpy` for `std::ranges::copy`, which compiled to a loop | 87.4-89.2 |
| Digests written into the piece, not returned in an `optional` | 85.9-87.6 |
| Varints of one or two bytes without a branch | 83.4-88.5 |
| Digests loaded directly from the chunk | 88.4-92.7 |
| The payload's span returned, not reloaded from the array | 82.4-86.9 |

Only the first is clearly above the noise. The hottest instruction was each time a load just after
narrower stores, and removing one moved the samples to the next. ThinLTO was not tried.

## End to end

At a load average of 24, three runs of 5 s at an offered 240 MB/s reached 236, 204 and 241 MB/s, with
a commit p99 of 152, 942 and 22 ms and no failed read. The thread needed 3,002 to 3,167, so 240 MB/s
is about three quarters of a core, plus its waits for the routing thread, which needed 1,495 to 2,146.
`/dev/shm` hides none of that behind a sync. A commit p99 near the floor at this rate is not shown.

`bench/ingest_scaling.py` ran three series. The first two, at load averages of 24 to 80, varied by up to
75% between runs of one case, and gave ratios of 0.84 and 1.19 for 100,000 relations, and 1.27 and 1.23
for 64 shards. The third, at 14 to 24, varied by 6% and is the one in `docs/benchmark.md`. No change
was made for either case.

## Work that returned to the loop

A trace of release 0.2.1 found two causes of long steps. Both fixes landed together, and only a prototype measured the first alone.

| Cause | Fix | Gain |
|---|---|---|
| A change of subscribers discards the live cursor. Only the entry after the routed ones was routed early, so none was, until no append was in flight | The uncommitted entries are kept and routed again. `router_unprepared_commits_total` counts the rest | 236 to 553 such commits of 16,000, instead of 1,818 to 11,705 |
| An upload checksummed its 16 MiB of cached entries in one step | Reads above 512 KiB are verified on the thread pool | 1.2% of the loop, in steps above 1.5 ms |

A commit also checksummed a payload that it did not use, and a follower without subscribers decoded every entry. Neither removal was measured.

## Validation on another thread

Validation and encoding took 123 of the loop's 357 us for an append of 98 KB. Appends above 16 KiB now go to a thread of normal priority. Those that arrive meanwhile form the
next job, up to 1 MiB, and share their sends and their write. One run each on an idle VM, at 120 MB/s:

| Appends on the loop | The loop is busy | Its time in steps above 0.2 ms | Median from proposal to commit |
|---|---|---|---|
| Up to 128 KiB, or 16 KiB while it has a backlog | 64% | 3,500 ms | 927 us |
| **Up to 16 KiB** | 47% | 215 ms | 763 us |

The first row is `main.toml` for 10 s, and the second `main_journal_disk.toml` for 8 s, so the last column is weak evidence. I had expected the two wakeups to cost more than they gain below
saturation; presumably replies and completed writes had waited behind the validation of the next append.

The writer's limits are checked once for each batch. At first that let a throttled writer send 1 MiB at a time, and a simulated shard that can ingest 4 MB/s got 3.1.
A writer that was throttled in the last second now gets no batches.

The target of 360 MB/s is missed: one run of `whole_log_360.toml` reached 209 MB/s. The threads that validate, route and send waited for CPUs; there is no profile of it.

## Requests that carry only a commit index

A busy log should announce a commit with its next entry. But the delay of 1 ms for such an item started when the *entry* was queued, so a commit of 0.5 ms left it only
0.5 ms. The delay now starts when the queue last became nonempty; its bound is unchanged.

| 200 simulated appends, about 1 ms apart | Requests without an entry, to each follower |
|---|---|
| Delay from the entry | 199 |
| Delay from the commit | At most 5 |

That halves the requests and replies of such a log. It changes nothing for appends that follow their commits at once or after more than 1 ms. A longer delay would also save the
timer's wakeups, but shards that stream from a follower would wait for it; I did not try that.
