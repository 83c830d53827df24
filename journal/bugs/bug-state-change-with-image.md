# Redo accepted a state change with a page image

**Found by** `redo_fuzz`, after about 143,000 inputs. `make test` runs 150,000 on seeds from a new PostgreSQL run each time, so
the suite failed now and then, and `-seed=1` did not repeat it. It also failed the CI of unreleased work, at the same check after
79,000 inputs. That input was not kept, so it is an inference that the cause was the same.

**Cause.** `decode_block_change` accepts any combination of flags. A stored change with the state manager (63) and an applied
image counts as a base, which must not depend on the previous page. `redo_block` ignored the image and applied the state
operation to the previous page. The router never writes such a change, so only damage that passes the checksums could make one.

**Fix.** `redo_block` returns `kCorruption` for it. Exempting the state manager in the fuzzer would have hidden the disagreement.

**Test.** `tests/fuzz/inputs/redo_fuzz/state_change_with_image.bin`, which aborts without the fix.

**Cost.** One branch for each state change.
