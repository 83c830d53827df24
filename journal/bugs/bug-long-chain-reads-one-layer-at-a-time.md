# A long chain was read one layer at a time

**Found by** seed 222 of `simulate_cluster`, after the fixes of 0.2.1 had changed its trace. A read of a hot page missed its
deadline of 4 s after an overload.

**Cause.** Instrumentation showed a chain over 18 to 20 layers. `complete_chain_in_steps` waited for each layer before it asked for
the next, and needed about 1 s for each step of 128 pieces. The first suspect was a change of the FSM reads' permits, without which
the seed passed, but the slow reads were not of FSM pages.

**Options.** Reading all layers at once passed seeds 1 to 1,000. If each layer has a whole step of pieces, that multiplies the
reads and the memory of each step by the number of layers.

**Fix.** The rounds of a step read 1, 2, 4 and so on layers, so at most half of the reads are in vain. They [now grow faster](../larger-than-memory-overload.md) where the layers have few pieces.

**Test.** Only the seeds: 1 to 1,000 pass. That is weak evidence, because the change also alters the trace. A directed test is missing.

**Cost.** A step can read up to twice as many layers.
