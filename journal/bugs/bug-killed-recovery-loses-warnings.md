# A killed `metadata recover` lost its warnings

Found by an independent test of the recovery, by a model.

## How it showed

By reading: a run that is killed after its last write has printed no report, and a second run is refused because the cluster serves.

## Cause

The warnings were only in the memory of the command.

## Fix

The recovery stores them in etcd before it ends, and the refusal of a second run has them.

An independent test of that fix, by a model, killed `--from-archive` after it had stored a successor's backup. The second run replaced that successor, whose archive has no gap, and exited with 0 without a warning.
A run now stores a warning under `metadata/warnings/` before each backup that hides its cause, which includes that of an adopted database. The next run reports it, and removes it after its last write.

## Rejected

Keeping the warning in the successor's marker was rejected: a marker that outlasts the recovery would make a later one erase a database whose backup is lost. A key in etcd would not survive a second run on an empty etcd.

I first logged each warning before the last write. That put them on the standard error of every successful run, which broke scripts that read both streams as JSON.

## Tests

`test_database_without_backup_and_log_is_named_without_the_archive` in `tests/faults/test_recovery_outcomes.py`, and `test_run_after_an_interrupted_one_has_its_warnings` in `test_repeated_recovery.py`.

## Cost

One key of up to 64 KiB. One object for each such warning. After a kill just behind the last write, the next recovery repeats the warning.
