# A failed first start ended the check of a move-in

Found by [an independent test](../independent-test-of-safe-defaults.md) on real processes, by a model. Fixed.

## How it showed

The first compute passed its check, and then PostgreSQL did not start, because of `huge_pages=on`. The source was started again, committed, and shut down.
The next compute had the same `--source-directory`, and started without that commit and without an error. `wal append` did report the diverged history.

## Cause

[The database's own timeline](bug-move-in-misses-restarted-source.md#where-no-compute-yet-is-stored) showed that a compute had taken over. But the switch precedes the server's start.
The check of the configuration catches a wrong `hba_file`, certificate or library before the switch. It cannot catch a lack of shared memory, or a kill.

## Options

| Option | Objection |
|---|---|
| Check `--source-directory` at every start | A reboot that starts the retired source would keep the compute from restarting |
| Check it until the log has a commit after the switch | It needs the switch's LSN, which retention can remove, and a database that is only read never gets there |
| Save the source's checkpoint LSN before the switch, and remove it when the first server is ready (chosen) | Two more saves of the compute's files in each move-in |

While that file exists, a start with `--source-directory` needs the same shutdown checkpoint. The log has diverged by then, so the remedy is a new import, or `--replace-writer`.

The first fix accepted a retry without the option, because a compute of release 0.4.0 can serve without removing the file. The file now has the writer epoch of the last start that checked it,
and has no effect once a later writer has appended. So the option is required until a server has been ready.

## What remains

A recovery from the archive lacks the file, so it must not fall between the failed start and its retry.

## Tests

`test_source_that_has_run_after_a_failed_start_is_refused`, `test_source_directory_is_required_after_each_failed_start` and `test_source_is_ignored_once_a_server_has_been_ready` in `tests/compute/test_move_in.py`.
