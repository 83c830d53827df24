# Commands exited 0 when their result could not be written

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With standard output on a full disk, `token create` and `database show --json` exited 0, and `page get --json` aborted.

**Cause.** `print_result` ignored the result of `fflush`. The abort was an exception of `fmt::print`, which `print_text` had already ended.

**Fix.** One check of the stream after every command gives status 1. Its message says that the command has run.

**Test.** `test_failed_write_of_the_result_gives_status_1` in `tests/admin/test_command_results.py`.

**Cost.** None.
