# Two wrong assumptions about the kernel

Found in unreleased work after 0.2.0, by a model. Its records have no run that shows either.

| Effect | Cause | Fix |
|---|---|---|
| A log server cannot open its journal on a file system without direct I/O | `open` with `O_DIRECT` returns `EINVAL` there | The file is opened buffered. Writes are synced either way |
| Linux 5.9 and 5.10 cause false corruption findings | `preadv2` with `RWF_NOWAIT` can return 0 there before the end of the file. The short read failed its CRC | A result of 0 below the file's size is repeated as a blocking read |

The second costs one `fstat` for a read that passes the end of a file.

`KernelDifferencesTest` opens a device that has no direct I/O, and replaces `preadv2`. Nothing has run on those kernels.
