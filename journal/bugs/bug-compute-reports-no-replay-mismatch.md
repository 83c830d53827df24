# A compute does not report a page that replay has computed wrongly

**Found by** reading, by a model. It takes a bug in redo; the test plants one.

**Symptom.** A compute that evicts a written page sees that a tuple differs from the store's, and keeps an `unexplained` residual. Replicas, restores and its successor get the wrong page.

**Cause.** The comparison produces no finding.

**Partly fixed** by [full-page images](bug-torn-page-on-stock-standby.md): the page's next change after a checkpoint on that compute quarantines the wrong versions, and replaces the page.
A page that does not change again stays wrong.

**Fixed at a clean stop.** After the shutdown checkpoint, the compute compares each page with an `unexplained` residual again, and appends it as `FPI_FOR_HINT`. That meets
[all three needs](../compute-eviction.md#findings-from-the-comparison-not-built) without a new message: the checkpoint has written each page whole, the shard's own verification of the image makes the finding, and the image replaces the page.
An immediate shutdown also has exit status 0, so the log must end with that checkpoint. A stop without such residuals costs no request.

**Fixed while the server runs** by [the verification of written pages](../compute-page-images.md#evidence-against-replay-bugs). Pages other than those of heaps and B-trees are still reported only at a clean stop.

**Tests.** `tests/compute/test_replay_evidence.py`.
