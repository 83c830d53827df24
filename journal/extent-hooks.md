# What the allocator's extent hooks gain

`node/heap_prefaulter.cc` replaces jemalloc's extent hooks, so that the heap grows into huge pages that another thread has
touched. An early version could deadlock ([read-latency.md](read-latency.md)), and its gain had not been measured alone.

## Method

One shard server of one worker, 256 MiB on 2 shards, 15 MB/s and 3,000 reads/s for 15 s. The three variants ran at the same time on a
busy machine, five times. An address space limit of 1 TiB turns the hooks off, and `MALLOC_CONF` then had `retain:true`. Times and
faults are those of `/proc/PID/task/*/stat`. The table has three of the five rounds. In the first, all variants stalled together for
seconds, and their kernel times were 620, 960 and 1,650 ms. In the third, the run with hooks failed, and its error was not recorded.

| Variant | Page faults of the event loop | Its kernel time, ms | Of the prefault thread | Peak MiB | Read p99, ms |
|---|---|---|---|---|---|
| Hooks | 269, 460, 193 | 1,090, 1,120, 1,540 | 960, 1,550, 930 | 638, 515, 544 | 13, 12, 33 |
| None | 90,412, 78,143, 78,588 | 1,890, 1,800, 1,650 | | 515, 413, 427 | 23, 20, 11 |
| None, with `thp:always` | 749, 952, 221 | 1,980, 3,100, 2,320 | | 526, 412, 412 | 23, 16, 10 |

## Result

While the heap grows, the hooks take over 99% of the page faults and 7 to 42% of the kernel time off the loop. They cost more CPU time
than that on another thread, and 100 to 125 MiB. jemalloc's own huge pages are no substitute: the loop then has the most kernel time.

The latencies are noise on this machine, so the gain that matters is unproven. The hooks stay until `main.toml` has been compared on
an idle one.

## The failed run

A later examination found no defect in the hooks, and could not explain that run.

- By reading: the prefault thread never writes content, and the headroom is discarded only above the next address, under the mutex that
  advances it. No hook allocates.
- `BlocksKeepTheirContentDuringGrowthAndPurges` verifies blocks of up to 4 MiB while 128 short-lived threads allocate, free and purge.
- Six more runs of this size and rate, with a budget of 1 GiB, had no failed or wrong read, and no server ended.

Servers below 512 MiB now [do without](bugs/bug-excess-appends-exceed-memory-budget.md) the huge pages and the headroom.
