# A catch-up slowed the writer more with each pause of its pressure

**Symptom.** `BackpressureTest.CatchUpThatOutlastsGracePeriodDoesNotStopCommits` failed after an unrelated change had shifted the simulator's trace.
The writer kept 30% of its rate, and the test requires a third. Three of the seeds 1 to 8 failed.

**Wrong guesses.** That the bound lay at the slow disk's capacity: the catch-up ingested about twice the writer's full rate. That the catch-up's pressure
needed a cap: it already had one of 0.3, and a cap of 0.5 changed no number.

**Cause.** The limit is a fraction of the rate that the writer had when the pressure began. One report without pressure discarded that rate, and the next
took the slowed writer's in its place. At a constant pressure of 0.3, the limit fell from 9.6 to 2.5 MB/s in 5 s.

**Fix.** `WriterLimit` keeps the rate across pauses below 1 s. All eight seeds pass, and the test is unchanged. It was not measured on real processes.
