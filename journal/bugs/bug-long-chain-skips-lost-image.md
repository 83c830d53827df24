# A long chain skipped the check for a lost image of a copy

## Problem

After a change of timing, seed 51 of `StorageModelTest.LostObjectsGiveNoWrongValue` returned a value without a page where the model had one.
A copied page's image had been lost together with its duplicate, and the quarantine recorded that. The read should have been refused.

`complete_chain_in_steps` checked each step against the lost ranges, at that step's LSN. The step that reached the copy barrier was below the LSN at which
the copy was materialized, so it needed no image. The joined chain was then replayed at the read's LSN, where the barrier acts as a drop.

With the defaults this needs a chain of more than 512 pieces. In the seed, the value had an orphan delta, which a server refuses as `corruption` too.
I did not examine whether other kinds of pieces could have reached a client as a wrong page or size.

## Fix

The joined chain is checked at the read's LSN. `ChainBudgetTest.LongChainAboveTheLostImageOfACopyIsRefused` covers it.

I first suspected the new images for warm pages, and then the repair's record of lost ranges. A trace of the key's images and of the layer edits excluded both.
