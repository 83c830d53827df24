# Prometheus alerting rules for one cluster. Test changes with: promtool test rules alerts_test.yml
groups:
  - name: pagestore
    rules:
      - alert: PagestoreNodeDown
        expr: up{job="pagestore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {description: "The node does not answer. Start it, or replace it."}
      - alert: PagestoreNodeNotReady
        expr: pagestore_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {description: "/health/ready names the failing check."}
      - alert: PagestoreNodeRestarting
        expr: changes(pagestore_start_time_seconds[30m]) > 3
        labels: {severity: warning}
        annotations: {description: "Read the last lines of its log."}
      - alert: PagestoreNoActiveController
        expr: absent(pagestore_controller_term > 0)
        for: 1m
        labels: {severity: critical}
        annotations: {description: "Failover waits. Check the controllers and etcd."}
      - alert: PagestoreNoStandbyController
        expr: count(pagestore_controller_term) < 2
        for: 15m
        labels: {severity: warning}
        annotations: {description: "Start a second controller."}
      - alert: PagestoreEtcdUnreachable
        expr: pagestore_etcd_reachable == 0
        for: 2m
        labels: {severity: critical}
        annotations: {description: "Failover, publication and restarts wait. Check etcd."}
      - alert: PagestoreObjectStoreUnreachable
        expr: pagestore_object_store_reachable == 0
        for: 2m
        labels: {severity: critical}
        annotations: {description: "Uploads wait. /health/ready names the cause."}
      - alert: PagestoreArchiveLagging
        expr: pagestore_log_archive_lag_seconds > 300
        for: 5m
        labels: {severity: critical}
        annotations: {description: "The log is not archived. Check that the store accepts writes."}
      - alert: PagestoreBackupsFailing
        expr: increase(pagestore_controller_backups_total{outcome="failed"}[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {description: "The backups of the metadata are outdated. Check that the store accepts writes."}
      - alert: PagestoreServerDown
        expr: pagestore_controller_servers{state="down"} > 0
        for: 2m
        labels: {severity: warning}
        annotations: {description: "`pagestore node list` names the server."}
      - alert: PagestoreSeveralLogServersDown
        expr: >-
          pagestore_controller_servers{role="log-server",state="down"} > 1
          or (pagestore_controller_servers{role="log-server",state="down"} > 0
          and ignoring(state) pagestore_controller_servers{role="log-server",state="lost"} > 0)
        for: 1m
        labels: {severity: critical}
        annotations: {description: "Logs on two of them can neither commit nor serve reads. Start the servers."}
      - alert: PagestoreNodeNotReadyWithLogServerDown
        expr: pagestore_ready == 0 and on() pagestore_controller_servers{role="log-server",state="down"} > 0
        for: 2m
        labels: {severity: critical}
        annotations: {description: "Its logs can be stopped. Start the log server that is down, or mark it lost if it is the only one."}
      - alert: PagestoreReadLeasesMissing
        expr: increase(pagestore_shard_read_lease_refusals_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations: {description: "Reads fail. A log has no majority that has caught up. Start the log servers that are down."}
      - alert: PagestoreJournalFailing
        expr: increase(pagestore_log_journal_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations: {description: "The disk of the log server is full or failing."}
      - alert: PagestoreCacheDiskFailing
        expr: increase(pagestore_storage_disk_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations: {description: "The disk of the shard server is full or failing."}
      - alert: PagestoreBackgroundWorkFailing
        expr: increase(pagestore_storage_background_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {description: "Check the object store, and maintenance_failed in the log."}
      - alert: PagestorePagesQuarantined
        expr: pagestore_storage_quarantine_entries > 0
        for: 5m
        labels: {severity: critical}
        annotations: {description: "Their reads fail. The status page lists them."}
      - alert: PagestoreBranchContradictsSharedPage
        expr: increase(pagestore_controller_unshared_findings_total[1h]) > 0
        labels: {severity: warning}
        annotations: {description: "A branch has quarantined a page that a relative still serves. See finding_not_shared in the log, and verify that relative."}
      - alert: PagestoreVerificationLagging
        expr: pagestore_storage_verification_lag_bytes > 8e9
        for: 20m
        labels: {severity: warning}
        annotations: {description: "Retention waits for it. See maintenance_failed in the log, or split the busy shard."}
      - alert: PagestoreCorruptionFound
        expr: increase(pagestore_integrity_findings_total[1h]) > 0
        labels: {severity: warning}
        annotations: {description: "`pagestore scrub --report-only` shows the repairs."}
      - alert: PagestoreReadsFailing
        expr: increase(pagestore_shard_failed_keys_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {description: "Check the quarantine and the object store."}
      - alert: PagestoreReadsSlow
        expr: histogram_quantile(0.99, rate(pagestore_shard_read_seconds_bucket[5m])) > 0.01
        for: 15m
        labels: {severity: warning}
        annotations: {description: "The p99 is above 10 ms. Check load and lag on the status page."}
      - alert: PagestoreCommitsSlow
        expr: histogram_quantile(0.99, rate(pagestore_log_append_seconds_bucket[5m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations: {description: "The p99 is above 50 ms. The status page names slowed writers. Otherwise check the disks of the log servers."}
      - alert: PagestoreWritersThrottled
        expr: rate(pagestore_log_throttled_seconds_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {description: "The status page names the shards. Split them, or add shard servers."}
      - alert: PagestoreComputeMissesSlow
        expr: histogram_quantile(0.99, rate(pagestore_compute_miss_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {description: "The p99 is above 50 ms. Compare it with the read latency in `database show`."}
      - alert: PagestoreComputeCommitsSlow
        expr: histogram_quantile(0.99, rate(pagestore_compute_commit_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {description: "The p99 is above 100 ms. `database show` tells whether and why the writer is slowed."}
      - alert: PagestoreDatabaseUnreadable
        expr: pagestore_controller_unreadable_databases > 0
        labels: {severity: critical}
        annotations: {description: "A validation has failed. Run database list and database show."}
      - alert: PagestoreWorkersOverloaded
        expr: pagestore_controller_overloaded_workers > 0
        for: 15m
        labels: {severity: warning}
        annotations: {description: "Migrations have not helped. Add shard servers."}
      - alert: PagestoreNoCapacityForZoneLoss
        expr: pagestore_controller_loop_utilization_after_zone_loss > 0.7
        for: 15m
        labels: {severity: warning}
        annotations: {description: "The other zones could not do the work of the largest one. Add servers of this role."}
      - alert: PagestoreSplitsAborted
        expr: increase(pagestore_controller_splits_total{outcome="aborted"}[1h]) > 0
        labels: {severity: warning}
        annotations: {description: "A controller of release 0.1 aborted the split. Repeat it."}
      - alert: PagestoreCredentialsExpiring
        expr: pagestore_credentials_expiry_unix_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {description: "Issue new credentials for the node within 14 days."}
      - alert: PagestoreFollowerStopped
        expr: pagestore_follower_streaming == 0
        for: 2m
        labels: {severity: critical}
        annotations: {description: "The WAL is not appended. Read the follower's log."}
      - alert: PagestoreFollowerLagging
        expr: pagestore_follower_lag_bytes > 64 * 2^20
        for: 5m
        labels: {severity: warning}
        annotations: {description: "The log lacks over 64 MiB of the source's WAL."}
