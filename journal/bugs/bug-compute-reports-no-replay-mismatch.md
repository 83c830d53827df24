# A compute does not report a page that replay has computed wrongly

**Status: open.** **Found by** reading, by a model. It takes a bug in redo; the test plants one.

**Symptom.** A compute that evicts a written page sees that a tuple differs from the store's, and keeps an `unexplained` residual. Replicas, restores and its successor get the wrong page.

**Cause.** The comparison produces no finding.

**Partly fixed** by [full-page images](bug-torn-page-on-stock-standby.md): the page's next change after a checkpoint on that compute quarantines the wrong versions, and replaces the page.
A page that does not change again stays wrong.

**Why there is no finding yet.** It was designed, not built. Besides [a proof that the written page is one version, and the right to report](../compute-eviction.md#findings-from-the-comparison-not-built),
it needs a repair from the written page. A residual is a difference from the store's page, so a finding would make the only right copy unreadable, and no later image could end the quarantine.
The compute can append that image only while no server runs.

**Test.** `test_page_that_the_compute_has_found_different_is_quarantined` in `tests/compute/test_replay_evidence.py`, an expected failure.
