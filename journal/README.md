# Journal

One file for each design decision: the problem, the options with their figures, the failures and the choice.
The files describe the code of their time. The [manual](../README.md#documentation) describes the present. [bugs/](bugs/README.md) has one file for each bug.

## The main job and latency

- [Baseline](baseline.md)
- [Benchmark runs](benchmark-runs.md)
- [First timed runs of version 9](first-timed-runs-of-version-9.md)
- [What the fixes after 0.3.0 cost](cost-of-fixes.md)
- [The main job after one durable write, cheaper reads and partitions](main-job-steps.md)
- [Read latency in the main job](read-latency.md)
- [Read latency during the split](split-latency.md)
- [Reads of a shard that takes the whole log](hot-shard-reads.md)
- [Reads per server core](read-throughput.md)
- [The cost of a read and of ingest on the event loop](read-cost.md)
- [One shard on several workers](partitions.md)
- [Ingest between polls, and less work at warm replicas](sliced-ingest.md)
- [Frames before the commit, and reads that prove it](early-frames.md)
- [Only a channel with waiting reads gets each frame at once](stream-fan-out.md)
- [Polling, the leader's fan-out, and CPU placement with 32 workers](fan-out.md)
- [Which threads poll](polling.md)
- [Threads that wait for a CPU](thread-placement.md)
- [Interference between threads on one machine](machine-interference.md)
- [A permanent trace of the latency tail](latency-trace.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Stalls that were seen once](unexplained-stalls.md)
- [Scaling out on separate machines](scale-out.md)
- [The system runtime](system-runtime.md)
- [What the allocator's extent hooks gain](extent-hooks.md)
- [The commit tail of the main job, and three suspected regressions](commit-tail.md)
- [Figures of earlier code](earlier-figures.md)
- [Benchmarks that show the cost of S3, of links and of each stage of a commit](benchmark-tools.md)
- [The main job and the fleet at full size, on separate machines: the starting point](separate-machines.md)
- [The main job of version 9 on separate machines](separate-machines-version-9.md)

## The log

- [Elections and recovery of the log](log-replication.md)
- [The log's journal and its commit path](log-journal.md)
- [One durable write for each commit](one-durable-write.md)
- [What limits a commit](small-commits.md)
- [The leader's sends, and pieces before the commit](parallel-writes.md)
- [The bytes that the log puts on its device](device-bytes.md)
- [Background I/O on a journal's device](journal-device.md)
- [The log leader's thread](leader-thread.md)
- [A leader whose link is the limit](log-delegation.md)
- [An archive that falls behind](log-archive.md)
- [Checksums between the log's disk and its readers](log-checksums.md)
- [The index of journal entries, packed by range](packed-entry-index.md)
- [Records of up to 1 GB](large-records.md)
- [When a command fences the current writer](writer-fencing.md)
- [A source is deleted only after its replacement has been read back](read-back.md)
- [The read-back of the archive slowed commits on a shared disk](read-back-on-one-disk.md)
- [One owner for the admission of appends](append-admission.md)
- [A delegation that lasts while its log is busy](fixed-delegation.md)
- [A second event loop for routing and streams](stream-loop.md)
- [Reads first on a shard server's link](link-priority.md)
- [One compressed stream for each shard server](one-stream-per-server.md)
- [The cost of a small append](small-appends.md)
- [The leader in its writer's zone](writer-zone.md)

## Shards, splits and merges

- [Cutting over at a log position](split-cutover.md)
- [Splitting in place](split-in-place.md)
- [Splitting a shard of 268 million pages](large-split.md)
- [Automatic splits and rebalancing](automatic-split.md)
- [Merging shards](shard-merge.md)
- [Stripe size](stripe-size.md)
- [Routing implicit updates](routing-implicit-updates.md)
- [Replies carry the route's version](route-version-in-replies.md)
- [Idle shards](idle-shards.md)
- [Branches](branches.md)

## Storage

- [Layers, compaction and the disk cache](storage-layers.md)
- [When and where to make page images](storage-images.md)
- [One owner for a shard's versions](version-set.md)
- [The structure of the read path](read-path-structure.md)
- [Compressed against raw layers and archive](layer-compression.md)
- [The bytes that shards write](layer-writes.md)
- [How often history is merged](merge-policy.md)
- [Several delta runs, and overload on data larger than memory](delta-runs.md)
- [A local cache of newest versions](newest-version-cache.md)
- [Reads when the data is eight times the memory](cold-reads.md)
- [The cost of a shard's background jobs](background-jobs.md)
- [Retention in steady state](steady-state.md)
- [The memory budget of a shard server](memory-budget.md)
- [Long runs on data larger than memory](long-run-collapse.md)
- [Failed reads on data larger than memory](larger-than-memory-overload.md)
- [The pace of the cache's builds](build-pacing.md)
- [Index leaves in memory](packed-index-leaves.md)
- [Summary layers in place of the newest-version cache](summary-layers.md)
- [Merges on a busy event loop](merge-pipeline.md)
- [Secondaries flush their tails](secondary-flushes.md)

## The object store

- [Confirming uploads together](confirming-uploads-together.md)
- [Transfers to and from an object store with latency](transfers.md)
- [Reading the archive ahead](archive-read-ahead.md)
- [The round trips of a creation and of a branch](creation-latency.md)
- [Requests that follow bytes](requests-follow-bytes.md)

## Overload

- [Admission, the client's throttle and shares](overload.md)
- [Slowing the writer](backpressure.md)
- [Fairness between databases](fairness.md)
- [Slow databases](slow-databases.md)
- [Deadlines, probes and a retry budget in the clients](client-deadlines.md)
- [One scheduler for a device, an object store or a link](io-scheduler.md)
- [One account for a shard worker's memory](memory-account.md)
- [Overload of a shard server's disk](storage-overload.md)

## Failover and placement

- [Detecting failed servers in 300 ms](failure-detector.md)
- [One reconciler for placement](reconciler.md)
- [One chain of transactions for the controller](controller-term.md)
- [New replicas and the failover of streams](new-replicas.md)
- [Restarting a server with thousands of active shards](dense-restarts.md)
- [Restarting shards from a local spool](tail-spool.md)
- [Ingest while etcd or the object store is down](outages.md)
- [Batching the calls to etcd](etcd-batching.md)
- [Restarts of shard servers under load](rolling-restarts.md)
- [Repairing the databases that are in use first](repair-order.md)
- [Bounding the replays of a shard worker](replay-admission.md)
- [One planner for the moves that restore capacity](placement-planner.md)

## Integrity and recovery

- [Verifying replay within 10% of throughput](replay-verification.md)
- [Checking all evidence under one verified LSN](verification-cursor.md)
- [Findings in the log, and read leases](read-leases.md)
- [A database is validated once, before it is readable](database-validation.md)
- [Repair of corrupt bytes](corruption-repair.md)
- [Losing etcd](metadata-recovery.md)
- [Recovery from the object store alone](recovery-from-archive.md)
- [A recovery erases nothing, and fails closed](recovery-without-erasure.md)
- [Proving that nodes share one object store](store-identity.md)
- [Erasing a deleted database from the disks of the nodes](erasure.md)
- [How the 35 known losses and wrong answers ended](ended-losses.md)
- [One export differed across an upgrade, and 673 further runs did not](export-across-upgrade.md)

## PostgreSQL: WAL, redo, import and restore

- [Decoding WAL](wal-decoding.md)
- [Heap redo and its comparison with stock recovery](heap-redo.md)
- [Redo of index records](index-redo.md)
- [Lazy against eager redo](eager-redo.md)
- [Stored FSM entries and resolved truncations](fsm-entries.md)
- [Pulled against pushed FSM values](fsm-values.md)
- [Every difference between a primary and redo](primary-masks.md)
- [PostgreSQL 16, 17 and 18](postgres-versions.md)
- [Following and appending real WAL](postgres-ingest.md)
- [The end and the timeline of WAL are proven or stated](proven-wal-end.md)
- [Refusing what PostgreSQL refuses](input-checks.md)
- [Importing archives and live servers](streamed-import.md)
- [An import stores an allowlist](imported-configuration.md)
- [Creating a database without a PostgreSQL server](initdb.md)
- [Restore without replay](restore.md)
- [Mounting a data directory](mount.md)
- [One FUSE layer for `mount` and `compute`](one-fuse-layer.md)

## Computes

- [A compute on a FUSE data directory](compute-file-system.md)
- [Evicting a page that PostgreSQL has written](compute-eviction.md)
- [Commits and fencing of a compute](compute-fencing.md)
- [Standbys and read replicas](compute-replicas.md)
- [ALTER SYSTEM and replication slots](compute-saved-files.md)
- [Cold scans and bulk loads of a compute](compute-speed.md)
- [Independent test of the compute](compute-independent-test.md)
- [Full-page images only while something needs them](compute-page-images.md)
- [Hint bits and command IDs without a residual](compute-page-patches.md)
- [Temporary files in the kernel's cache, and VACUUM's ring](compute-temporary-files.md)
- [Readers of older WAL share a cache](compute-wal-readers.md)
- [Unlogged relations across a clean stop](unlogged-relations.md)
- [Commits overlap by appends from the WAL buffers](compute-early-appends.md)
- [Automatic failover of a compute](compute-failover.md)
- [A clean stop keeps the free pages of indexes](compute-index-maps.md)
- [Pages leave the event loop of commits](compute-read-loops.md)
- [Computes that stop while idle](idle-computes.md)
- [hot_standby_feedback through the log](standby-feedback.md)

## Operation, clients and upgrades

- [The HTTP port, the admin API and metrics](admin-api.md)
- [Live writers, restorable times, health and the follower service](operator-safety.md)
- [Transport security](transport-security.md)
- [Installed client libraries](client-libraries.md)
- [One client behind a C interface](c-interface.md)
- [Formats that can gain a field, and errors with a reason](versioned-codec.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Data of a later release](later-formats.md)
- [Temporary S3 credentials, versioned buckets and etcd users](cloud-access.md)
- [Usage and limits of tenants](tenants.md)
- [The layout of the manual](manual-layout.md)
- [Version 9, and the clusters of earlier releases](version-9.md)

## Testing

- [Deterministic simulation](simulation.md)
- [Differential testing against stock recovery](differential-testing.md)
- [Fuzzing](fuzzing.md)
- [The generator: an oracle at one million records per second](generator.md)
- [Checking the promises under faults](promise-check.md)
- [Independent tests of 0.2.0 and of the fixes of 0.2.1](independent-tests.md)
- [Independent tests of the fixes after 0.3.0](independent-tests-of-fixes.md)
- [Suspected bugs](suspected-bugs.md)
- [Outcome of the losses that were known at 0.3.0](outcome-of-known-losses.md)
- [Outcome of the other bugs that were known at 0.3.0](outcome-of-known-bugs.md)
- [An independent test of the core of 0.3.0](independent-test-of-core.md)
- [A second independent test of the core](independent-test-of-core-2.md)
- [A third independent test of the core](independent-test-of-core-3.md)
- [A fourth independent test of the core](independent-test-of-core-4.md)
- [An independent test of the operator's tools of 0.3.0](independent-test-of-operations.md)
- [A second independent test of the operator's tools](independent-test-of-operations-2.md)
- [A third independent test of the operator's tools](independent-test-of-operations-3.md)
- [A fourth independent test of the operator's tools](independent-test-of-operations-4.md)
- [A second independent test of the clients and connectors](independent-test-of-connectors-2.md)
- [A third independent test of the clients and connectors](independent-test-of-connectors-3.md)
- [A fourth independent test of the clients and connectors](independent-test-of-connectors-4.md)
- [A quick tier of the tests](quick-tier.md)
- [Changes that weakened tests](weakened-tests.md)
- [Two tests that failed once](flaky-etcd-tests.md)
- [A test took a migration's second replica for a warm replica](transient-replica-in-test.md)
- [Bugs of 0.2.0 in the records of unreleased work](unreleased-work.md)
- [Gaps between the brief, the manual and the product](gaps-and-contradictions.md)
- [Sanitizers in CI, and a program without planted defects](sanitizers.md)
- [Independent test of the compute, the follower and the mount](independent-test-of-connectors.md)
- [Independent test of deferred repairs and of append admission](independent-test-of-deferred-repairs.md)
- [Independent test of a compute's page images, hints and command IDs](independent-test-of-page-images-and-hints.md)
- [Independent test of unlogged relations, move-ins and the new defaults](independent-test-of-safe-defaults.md)
- [Independent test of summary layers and read-ahead](independent-test-of-summary-layers.md)
- [Independent test of batched confirmations and S3 transfers](independent-test-of-the-object-store.md)
- [Independent test of archived tails, shared confirmations and the planner](independent-test-of-archived-tails.md)
- [Independent test of standbys, idle computes and feedback](independent-test-of-compute-failover.md)
- [Independent test of early appends, read loops and saved index maps](independent-test-of-early-appends.md)
- [The promise check with standbys, idle stops, feedback and zones](independent-test-of-promises-with-standbys.md)
- [Independent test of delegated streams, shared connections, zones and small appends](independent-test-of-streams-and-links.md)
- [Independent test of uploads, local tails and memory](independent-test-of-uploads-and-tails.md)
