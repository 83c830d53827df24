# Mounting a data directory

No PostgreSQL server ran on the store, and a restore takes time in proportion to the database. A FUSE prototype without
read-ahead scanned 7.6 times slower than a restored directory, and needed a full restore for the files outside relations.

All figures here are from a 32-core VM with a load average of 15 to 65 from other work. Only ratios within a row mean much.

## Which blocks are local

| Option | Outcome |
|---|---|
| Holes, found with `SEEK_HOLE` | Not built. A file system may report or fill a hole as data, which would read as zeros |
| An all-zero page means absent | Not built. A fetched page that a power loss tears would count as present, and no WAL repairs it |
| A journal of ranges | Not built. It needs replay at the start, and compaction |
| A bitmap whose bits are only set, written in place after the data's sync | Chosen. A torn write is harmless, and a segment's 16 KB load at its first open. An `fsync` with new bits costs a second sync |

Power loss is tested twice: against a model, with a random subset of the unsynced sectors after every file operation; and
with PostgreSQL on ext4 on a loop device, whose image is copied without the dirty pages. Four planted defects each failed the
model test: no data sync, bits stored before the data, no sync after a truncation, and no repair of a short file. The first
was also tried on the loop device, where PostgreSQL could not open a system index.

## Writes

`bench.mount_speed --scale 30 --seconds 2 --runs 2 --directory /dev/shm`. Memory is the worst case, since a sync is free.
On the shared disk, the restored directory alone varied from 991 to 4,783 TPS, which hid every difference.

| Variant | TPC-B on the mount | On a restored directory | Ratio |
|---|---|---|---|
| Everything through FUSE | 3,108; 2,870 | 8,526; 9,020 | 0.36; 0.32 |
| `pg_wal` bind-mounted (chosen) | 6,999; 8,289 | 10,173; 10,541 | 0.69; 0.79 |
| That, and the kernel's writeback cache | 8,907; 9,386 | 9,572; 9,917 | 0.93; 0.95 |

Commit 7623f67 has all three, selected by `X_NOBIND` and `X_WB`. The writeback cache is faster, and was rejected: the files
are sparse, so any write can meet a full disk, and the kernel would learn that after PostgreSQL has evicted the buffer. A
later read could then return the old page. FUSE passthrough would remove the round trip for fully copied files, but needs
Linux 6.9 and a later libfuse than Debian 12 has.

A symbolic link for `pg_wal` would need no root, but a copy of the mount would then share its WAL with the original.

A wrong guess: a test of a full disk expected the old page after a failed write. The kernel keeps the bytes of the failed
write in its cache. The overlay was right, and PostgreSQL repeats such a write.

## Reads

The read-ahead window is four times the run of local blocks before the read, up to 64 MiB, in 1 MiB fetches on 16 threads.
That needs no state for each reader, so parallel workers and the kernel's reordered requests count as one scan. No other
sizes were tried.

`bench.mount_speed --scale 67 --seconds 3`, 1 GB on the disk that the cluster also uses, with warm shard servers:

| | Mount | Restored directory |
|---|---|---|
| Command to first query, s | 1.06; 0.75; 0.71 | 3.72; 2.78; 2.48 |
| Cold scan, s | 1.73; 2.34; 2.11 | 1.79; 0.90; 1.90 |
| Select-only, TPS | 34,427; 30,972; 53,618 | 22,865; 42,660; 34,681 |
| TPC-B, TPS | 1,805; 1,878; 1,842 | 2,123; 1,996; 1,930 |

In memory, the scan of 0.4 GB took 0.78 and 0.86 s against 0.21 and 0.23 s, so the mount delivers about 500 MB/s.

## PostgreSQL's regression suite

The 217 tests of 15.18 ran on a source with data checksums. A mount at the end of that log had the `pg_dumpall` of stock
recovery (440,745 lines). The suite then passed on the mount with `fsync = on`, and `pg_checksums` found no bad page.
