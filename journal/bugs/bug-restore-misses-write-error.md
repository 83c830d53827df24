# `restore` succeeded although writes had failed

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

The pool of a thin-provisioned disk was full for a moment, and another process called `syncfs`. The restore exited with
status 0, and a table had 1.6 of 2 million rows.

## Cause

The writer opened the descriptor for its `syncfs` at the end. Linux reports to a new descriptor only the writeback errors
that nobody has seen.

## Fix

The writer opens the directory before its first write; `export` shares it. On a FUSE file system, [which never receives
`syncfs`](bug-syncfs-on-mount.md), it also syncs each file. Doing that everywhere would cost a device flush for each of at
least a thousand files.

## Tests

`tests/restore/test_write_errors.py`. No test has its output on FUSE.

## Cost

A write error of another program on the same file system during the restore fails it too.
