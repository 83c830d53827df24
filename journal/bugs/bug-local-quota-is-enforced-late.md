# A compute exceeds `--local-data-mib`

**Found by** the author of [the compute's file system](../compute-file-system.md#the-quota), a model. **Open.**

**Symptom.** With a quota of 1 MiB, a transaction that inserts a million rows leaves 2.1 MiB of local data, and no statement fails. With 2 MiB, index builds failed only after 79 and 163 MiB.

**Cause.** Both arrive by the kernel's writeback, and the kernel discards a page whose writeback fails. So the compute cannot refuse them, and only replaces the server at an excess of 4 GiB.

**Attempts.** That entry has the options for builds. None was tried for residuals.

**Test.** `tests/compute/test_local_quota.py` is expected to fail. The excess of a build depends on when the kernel writes back, so it has no deterministic test.
