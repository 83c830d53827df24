# One FUSE layer for `mount` and `compute`

`mount` used libfuse's path interface and `compute` its node interface, each with its own mounting, unmounting and request handlers.
`mount` also kept a descriptor for each open handle: with a limit of 4,096, four of eight sessions that read 1,000 tables failed with `EMFILE`.

## Where a blocking operation runs

| Option | Outcome |
|---|---|
| The event loop reads, and `run_offloaded` does the work | Not built. Its pool has one thread for each core, so 300 reads that wait for the store would delay local reads. Its threads also have root's file permissions |
| The event loop reads, and a large pool of the owner's threads does the work | Not built or measured. It adds two thread wakeups to each request, and a scan makes one request for each 8 KiB page |
| `fuse_session_loop_mt` | What the path interface ran. It reads the device itself, and stops only after a signal, which cost a handler of `SIGUSR1` |
| Leader/followers: a pool calls the event loop's function for one request | Chosen. One wakeup, and two more system calls for each request (`epoll_wait`, `epoll_ctl`) |

## Measurements

The database of `bench.mount_speed` at scale 10, a new overlay for each run, and the two programs alternating on 4 cores of a machine with a
load average of 130 to 190. The statement is `CREATE TABLE AS` and `CHECKPOINT`. CPU time and system calls are the mount's.

| Overlay in memory; median (range) of 8 runs | Before | After |
|---|---|---|
| Cold scan, s | 0.78 (0.40 to 0.91) | 0.75 (0.50 to 1.20) |
| Its CPU time, s | 0.62 (0.58 to 0.71) | 0.71 (0.62 to 0.72) |
| Its read and write system calls, which include requests and replies | 50,400 | 50,400 |
| Statement of 500,000 rows, s | 2.52 (1.68 to 3.58) | 2.07 (1.54 to 2.50) |
| Its CPU time, s | 0.80 (0.45 to 0.88) | 0.57 (0.46 to 0.83) |
| Its read and write system calls | 85,200 | 85,200 |

| Overlay on the shared disk | Before | After |
|---|---|---|
| Cold scan, s | 0.96; 0.63; 0.59; 0.42 | 3.96; 0.58; 0.51; 0.47 |
| Statement of 100,000 rows, s | 14.2; 6.5; 3.6; 2.6 | 45.3; 9.6; 3.3; 16.5 |
| Its CPU time, s | 0.73; 0.56; 0.53; 0.53 | 1.00; 0.67; 0.45; 0.65 |

The scan costs about 5 µs more CPU time for each request. The two system calls, the coroutine frames and the reply's buffer are the likely
causes; it was not profiled. On the disk the new program was slower in three of four pairs of the statement, with equal counts of reads and writes.
Other work on that disk is the likely cause, since the runs in memory do not show it. No idle disk was measured.

## One descriptor for each file

Sharing a descriptor would have introduced a lost write. Linux reports a failed writeback once for each open file description, so one
writer's sync can consume the error of another, whose own sync then succeeds. `SystemFile` therefore counts failed syncs, and a write fails if the
count changes while it runs. That needs serialized syncs, so concurrent ones share a system call. This was found by reasoning; `local_file_test.cc` tests it.

The shared layer created a file and then opened it. For a mode of 0400 that open would fail, so `FileSystem::create_file` can do both at once.

## Paths

libfuse's path interface had locked paths against renames. `NodeTable` locks each component, from the file upwards. One lock for the
whole tree is shorter, but a rename that waits for the store would then stop every lookup.

## Read-ahead is not shared

`mount` derives its window from the run of local blocks before a read, so parallel workers and concurrent scans need no state. A compute evicts blocks,
and follows one sequence of reads for each file. Giving that detector to `mount` would reset the window whenever two readers alternate.
A detector of several sequences could serve both; it needs measurements of parallel scans of large tables.

## Cost for a mount

`bench.mount_speed --scale 10 --seconds 1`, followed by an `UPDATE` of 200,000 rows and a `CHECKPOINT`. Three alternating runs on an idle VM with 32 AMD EPYC vCPUs, without steal, and with disk writes of 0.23 to 0.33 ms.

| Measure | Shared layer (a0bdefd2) | Release 0.2.1 | Restored directory |
|---|---|---|---|
| First query, s | 0.34; 0.38; 0.36 | 0.37; 0.37; 0.43 | 0.47-0.61 |
| Cold scan, s | 0.53; 0.55; 0.52 | 0.49; 0.45; 0.53 | 0.06-0.07 |
| `select-only`, 1,000/s | 53.8; 53.3; 52.9 | 53.0; 53.3; 50.3 | 47.6-55.2 |
| `tpcb-like`, 1/s | 4,173; 4,057; 4,082 | 3,678; 4,094; 3,297 | 3,806-4,750 |
| The update, s | 5.4; 5.4; 5.2 | 5.4; 4.8; 5.6 | 0.92-1.2 |

The median cold scan takes 8% longer, which is at the edge of the spread. Nothing else is slower.

## Independent test

By a model that did not write the code.

**One failure, also in 0.2.1.** `open` failed with `ESTALE` on a path that always existed, while four threads replaced it by
renames. A removed node had no path, and the kernel repeats a lookup only once. `fstat` of a removed directory failed for the same cause.
Now a removal first opens the file, and the node keeps that descriptor until the kernel forgets it. That costs an `lstat`, an `open` and
a `close`, and for an inherited file the read of its bitmap; the blocks are freed just after the reply instead of before it. The time was not measured.
A removed symbolic link or special file, and a file that the mount could not open, still give `ESTALE`.

| Tried without a failure | Size |
|---|---|
| Random operations against a local directory, on inherited and new files, while their directories are exchanged; then a kill | 4 threads, 2,400 operations |
| Random creations, removals and the three kinds of rename on shared names, while remounts drop the unused dentries. Checks for hangs, `ESTALE`, `EIO`, leaked descriptors and the final tree. Run once, after the fix | 8 threads, 250,000 operations, 365 remounts |
| `pwrite` and `msync` of one file, inherited or new, while the disk fails writeback three times. Run once, before the fix | 6 threads; all 1,439 acknowledged writes were on the disk, and 5,618 failed |
| A lazy unmount by another process, with a later write through an open file | The command exits with 0 and keeps the write |

Not tried: a mount by a user other than root, a failed directory sync after a rename, and a build with ThreadSanitizer.
