# `verify` needed memory for the whole of its largest relation

Found in a review of the documented limits, by a model. Fixed.

**Symptom.** Whatever `--memory-mib` said, the command took about twice the size of the largest relation, so it could not check a table above the machine's memory.

**Cause.** A pass has at least one relation, and `ReferenceReplayer` held all pages of a pass in memory. It also counted 8 KiB for a page that takes 10.

**Fix.** The pages beyond the limit go to an unnamed file in `TMPDIR`, each with a CRC in memory. The limit is applied whenever a 16th of it has been loaded,
instead of after each 8 MiB of log. An error of the file ends the command with `io_error`, and is never reported as a difference.

Passes over ranges of blocks would need no disk. But a truncation derives the upper pages of the free space map from the size of that fork and from one leaf, so each
pass would depend on the others, and the reference would no longer follow stock recovery step by step.

**Test.** `test_verify_spills_a_relation_that_exceeds_its_memory` in `tests/oracle/test_verify_resources.py`.

**Cost and limits.** `TMPDIR` needs room for that relation, and about 1% of its size stays in memory, by calculation. A pass holds a fifth fewer pages.
