# `wal_fuzz` did not test the log's validation

**Found by** `wal_fuzz`, after about 1.8 million inputs: the chunker refused a record that the validator accepted.

**Cause.** The fault was the fuzzer's. It called `validate_chunk`, a helper of tests, which lacks the `check_recoverable` of the
chunker and of the log. So the code that decides what the log acknowledges had no fuzzer.

**Fix.** The fuzzer calls the log's own `validate_append`, with the same assertions: it agrees with the chunker on the end,
refuses only with `kInvalidWal`, and whatever it accepts can be routed. Adding the check to the helper would have made a
second copy of the log's validation.

**Test.** `tests/fuzz/inputs/wal_fuzz/unrecoverable_record.bin`, which aborts the former fuzzer. No cost.
