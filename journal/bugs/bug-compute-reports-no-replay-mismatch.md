# A compute does not report a page that replay has computed wrongly

**Status: partly fixed.** **Found by** reading, by a model. It takes a bug in redo; the test plants one.

**Symptom.** A compute that evicts a written page sees that a tuple differs from the store's, and keeps an `unexplained` residual. Replicas, restores and its successor get the wrong page.

**Cause.** The comparison produces no finding.

**Partly fixed** by [full-page images](bug-torn-page-on-stock-standby.md): the page's next change after a checkpoint on that compute quarantines the wrong versions, and replaces the page.
A page that does not change again stays wrong.

**Fixed at a clean stop.** After the shutdown checkpoint, the compute compares each page with an `unexplained` residual again, and appends it as `FPI_FOR_HINT`. That meets
[all three needs](../compute-eviction.md#findings-from-the-comparison-not-built) without a new message: the checkpoint has written each page whole, the shard's own verification of the image makes the finding, and the image replaces the page.
An immediate shutdown also has exit status 0, so the log must end with that checkpoint. A stop without such residuals costs no request.

**Still open** while the server runs, and after a kill. The compute can append only while no server runs, and a finding without the image would make the only right copy unreadable, because a residual is a difference from the store's page.
A restart at each mismatch was rejected, and not built: the kernel can write back half a page, which looks the same, so it would end the sessions of healthy servers.

**Tests.** `test_clean_stop_reports_and_replaces_the_pages_that_the_compute_has_found_different` in `tests/compute/test_replay_evidence.py`. `test_page_that_the_compute_has_found_different_is_quarantined` is expected to fail.
