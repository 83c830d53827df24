# Retention discarded evidence that the verifier had not reached

Suspected from the code in an independent test, by a model.

## How it showed

With a retention of 0 and 4,000 queued images, compaction dropped a wrong version before its image was compared with it. A database copy
of that version was then served. My first test passed without a fix, because it read the copy before any compaction had passed the version.

## Fix

A primary checks the queued versions up to a retention target before it prepares that target. Checking only the sources of copies would miss
FSM slots, and the later versions of a page with a verification image. Waiting for the background verifier would delay each step by up to a minute.
A version in a damaged layer is skipped, so that it does not stop retention.

## Test and cost

`test_retention_does_not_discard_evidence_against_a_copied_version`. With a window shorter than the verifier's backlog, these checks are
not rate-limited. That was not measured.

Since the [verified LSN](../verification-cursor.md) replaced the queue, retention also waits for the versions in a damaged layer.
