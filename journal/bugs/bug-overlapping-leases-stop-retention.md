# Overlapping leases stopped retention for ever

**Found by** an independent test of the core, by a model.

**Symptom.** With a daily lease of seven days and the default window, `retention_lsn` stayed at the first lease, so the log and the layers grew without bound.

**Cause.** Retention advances to a sample of the commit LSN below the oldest lease. At 64 samples, which is four windows, the oldest was dropped, so none was ever that low.

**Fix.** The older half of the samples is thinned out where it is densest, so they cover the whole leased period. Advancing to the lease's own LSN
would need no sample, but nothing records whether that LSN has left the window.

**Test.** `RetentionRulesTest.RetentionFollowsOverlappingLeases`.

**Cost.** History is kept for up to one thinned interval beyond the oldest lease.
