# `syncfs` on a mount was not durable

Found by an independent test of restore and mount, by a model. Fixed, in two steps, except for shared mappings.

## Symptom

PostgreSQL recovered on a mount with `recovery_init_sync_method = syncfs`, and shut down cleanly. After a later kill of the
mount, an index-only scan returned the deleted rows, because a visibility map page had the store's content again.

## Cause

A written block was recorded in `bitmap` only at an `fsync` of its file. Linux answers `sync` and `syncfs` on an ordinary
FUSE mount itself, with success, and libfuse 3.14 has no such operation.

## First fix

The mount cannot know when a sync happens, so a write must need no later request. A write or truncation now returns only
after the bits of its blocks are durable. From then on the local file alone defines the block, which covers every kill, and a
power loss after `sync`. One sync stores all bits of the file, and PostgreSQL usually reads a page long before it writes it,
so few writes wait.

`syncfs` also fails to reach the file system below. The mount therefore syncs that whenever its root directory is opened, as
PostgreSQL and `sync -f MOUNT_POINT` do just before the call.

| Other option | Result |
|---|---|
| Store bits in the background | Leaves an interval after each `sync` |
| Write bits without a sync | After a power loss, a bit can be durable without its page, which then reads as zeros |
| Infer local blocks from holes or nonzero bytes | Depends on the file system, and loses a page that was overwritten with zeros |
| Keep a page dirty, so that `syncfs` sends a write | Not built: the kernel does not reliably wait for FUSE writeback |
| Make every write synchronous | Closes the rest. Tried with the overlay on a `sync` mount, and rejected for its speed |

Seconds for tables of 55 MB with 16 MB of shared buffers, on an ext4 loop device, three alternating runs on 3 cores of a
machine with a load average near 80. The last column also has synchronous fetches and WAL, so it is an upper bound.

| Statement | Before | Now | Synchronous |
|---|---|---|---|
| Cold scan | 0.16, 0.30, 0.34 | 0.20, 0.33, 0.34 | 3.2, 4.5, 1.4 |
| Cold update of every page, and a checkpoint | 1.03, 1.19, 1.24 | 1.43, 0.99, 0.91 | 39, 40, 39 |
| Copy of a table, and a checkpoint | 2.75, 1.99, 2.45 | 2.54, 1.42, 1.63 | 70, 71, 26 |

That left one case: a `syncfs` through any other descriptor, or through one that was opened before the write, followed by a power
loss before the kernel's own writeback, loses that write. Stock PostgreSQL makes no such call before it has opened the root.

## Second fix

Every write, truncation and change of a name or an attribute is now durable before its reply, so no sync call has anything left to confirm.

Getting the call from the kernel would be cheaper. According to the trackers of libfuse and fuser, Linux passes it only to virtiofs and, since
6.18, to `fuseblk` mounts, which need root and a block device; libfuse 3.14 cannot dispatch it. The opt-in flag `FUSE_HAS_SYNCFS` for privileged
servers comes with protocol 7.47, and the test machine's Linux 7.3 has 7.46. Either would still need this fix as its fallback.

The same statements, on the machine's own disk, in three alternating runs on 3 cores at a load average of 56 to 74:

| Seconds | First fix | Synchronous |
|---|---|---|
| Cold scan, which writes hint bits | 0.67, 0.82, 0.89 | 5.4, 3.9, 6.2 |
| Update of every page, and a checkpoint | 0.63, 0.98, 1.15 | 3.0, 5.1, 5.9 |
| Copy of a table, and a checkpoint | 4.0, 3.7, 4.0 | 18, 24, 25 |

## Open: shared mappings

A store to a shared mapping reaches the mount only when the kernel writes the page back. Linux 7.3 starts that at `syncfs`, but does not wait for it: the overlay lacked a part of 8 MiB
after 20 of 20 calls, and after none of 10 calls of `msync`. A kill or power loss during that writeback loses the stores. PostgreSQL maps no durable file.

The mount learns of neither the mapping nor the call, so it can only refuse mappings, by `direct_io` on each descriptor that is open for reading and writing. That was built and undone:

- It also fails every program that calls `msync`, with `ENODEV`. PostgreSQL with `dynamic_shared_memory_type = mmap` did not start, though `pg_dynshmem` could be exempt.
- It removes the kernel's cache from all relation files. 100 warm scans of a table beyond the shared buffers took 0.63 to 0.95 s instead of 0.38 to 0.41 s, in three runs each on a loaded machine.

`test_syncfs_waits_for_a_store_to_a_shared_mapping` is expected to fail.

## Tests

`test_recovery_with_syncfs_survives_kill_of_mount`, `test_syncfs_survives_power_loss` and `test_each_change_survives_power_loss_after_syncfs` in
`tests/mount/test_disk_faults.py`. `OverlayTest.WriteAndTruncationSurviveKillWithoutSync`.

Two tests needed an unsynced write through the mount, which no longer exists. `test_commits_survive_power_loss` now writes its control file
directly to the disk, and `test_sync_reports_a_failed_writeback` writes to the bind mount of `pg_wal`.

## Cost

Statements that write many pages take 4 to 8 times as long on that disk, and more on one with slower syncs, also with `fsync = off` and for
temporary files. The WAL of a mount by root is not affected. Listing the mount's root still syncs the overlay's file system, for that WAL.
