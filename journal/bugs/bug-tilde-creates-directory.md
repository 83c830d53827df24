# `data-directory = "~/data"` created a directory named `~`

Found by an independent test that followed the manual, by a model. Fixed.

**Symptom.** The node stored its data below its working directory.

**Cause.** Only a shell expands `~`, and not after `--option=`.

**Fix.** Every option for a path refuses a value that starts with `~/`, unless that directory exists, so that a node of an earlier release keeps its data.

**Test.** `tests/cluster/test_commands.py`.
