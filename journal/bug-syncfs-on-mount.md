# `syncfs` on a mount was not durable

Found by an independent test of restore and mount, by a model. Fixed for kills, for `sync`, and for PostgreSQL's use of
`syncfs`. One case of power loss is open.

## Symptom

PostgreSQL recovered on a mount with `recovery_init_sync_method = syncfs`, and shut down cleanly. After a later kill of the
mount, an index-only scan returned the deleted rows, because a visibility map page had the store's content again.

## Cause

A written block was recorded in `bitmap` only at an `fsync` of its file. Linux answers `sync` and `syncfs` on an ordinary
FUSE mount itself, with success, and libfuse 3.14 has no such operation.

## Fix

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

**Still open:** a `syncfs` through any other descriptor, or through one that was opened before the write, followed by a power
loss before the kernel's own writeback, loses that write. Stock PostgreSQL makes no such call before it has opened the root.

## Tests

`test_recovery_with_syncfs_survives_kill_of_mount` and `test_syncfs_survives_power_loss` in
`tests/mount/test_disk_faults.py`; one case of the latter is expected to fail.
`OverlayTest.WriteAndTruncationSurviveKillWithoutSync`.

## Cost

Two syncs for a write to a block whose bit is not durable. The worst case, one such write for each page, is the redo of
full-page images or a first update with very few buffers; it was not measured. Listing the mount's root syncs the overlay's
file system.
