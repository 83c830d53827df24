# `verify` and `restore` of 0.2.0 fail on some databases that 0.2.1 has imported

Found by an independent test of the upgrade, by a model.

## How it shows

The changelog said that the commands of 0.2.0 keep working. They do not for these healthy databases, if `database create` of 0.2.1 has
imported them:

| Base backup | Command of 0.2.0 | Result |
|---|---|---|
| Of a standby | `verify` | `corruption: 1 pages and sizes differ`, for the key `0/1/1:main:0` at `offset=4104` |
| With a file above 8 MiB outside the relations, such as a server log | `restore` | `unsupported format: ... magic=PSBF version=2` |

By the code, the first also applies to a primary's backup that spans a checkpoint, and the second to `mount`.

## Cause

Redo of a checkpoint now also writes the control page's `DeferredSlruCheck`, in `record_start_checkpoint`. The reference replayer of
0.2.0 does not, and no version tells it that the page has changed. `add_other_file` stores the later parts of a large file in
version 2 of `PSBF`. The upgrade steps named neither.

## Resolution

The code is unchanged, and the upgrade steps now name both cases. Neither returns wrong data, and databases of earlier imports are not affected.
Each layout is the fix of a worse bug: [a lost SLRU page](bug-slru-check-without-start-checkpoint.md) and [unbounded memory](bug-import-holds-whole-log-file.md).
A new version of the control page would give `verify` a better message, but would make `restore` and `mount` of 0.2.0 refuse those databases too.

## Test

None in the repository, since it needs the program of 0.2.0.
