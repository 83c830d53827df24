# Each input is healthy for an hour, and then shows the fault.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="pagestore"}', values: 1+0x59 0+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreNodeDown}
      - eval_time: 90m
        alertname: PagestoreNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: pagestore}
            exp_annotations: {description: "The node does not answer. Start it, or replace it."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_ready', values: 1+0x59 0+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreNodeNotReady}
      - eval_time: 90m
        alertname: PagestoreNodeNotReady
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "/health/ready names the failing check."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_start_time_seconds', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreNodeRestarting}
      - eval_time: 90m
        alertname: PagestoreNodeRestarting
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "Read the last lines of its log."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_term', values: 3+0x59 0+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreNoActiveController}
      - eval_time: 90m
        alertname: PagestoreNoActiveController
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "Failover waits. Check the controllers and etcd."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_term{instance="a"}', values: 1+0x120}
      - {series: 'pagestore_controller_term{instance="b"}', values: 0+0x59}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreNoStandbyController}
      - eval_time: 90m
        alertname: PagestoreNoStandbyController
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "Start a second controller."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_etcd_reachable', values: 1+0x59 0+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreEtcdUnreachable}
      - eval_time: 90m
        alertname: PagestoreEtcdUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "Failover, publication and restarts wait. Check etcd."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_object_store_reachable', values: 1+0x59 0+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreObjectStoreUnreachable}
      - eval_time: 90m
        alertname: PagestoreObjectStoreUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "Uploads wait. /health/ready names the cause."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_servers{state="down"}', values: 0+0x59 1+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreServerDown}
      - eval_time: 90m
        alertname: PagestoreServerDown
        exp_alerts:
          - exp_labels: {severity: warning, state: down}
            exp_annotations: {description: "`pagestore node list` names the server."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_servers{role="log-server",state="down"}', values: 1+0x59 2+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreSeveralLogServersDown}
      - eval_time: 90m
        alertname: PagestoreSeveralLogServersDown
        exp_alerts:
          - exp_labels: {severity: critical, state: down, role: log-server}
            exp_annotations: {description: "Logs on two of them can neither commit nor serve reads. Start the servers."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_log_journal_failures_total', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreJournalFailing}
      - eval_time: 90m
        alertname: PagestoreJournalFailing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "The disk of the log server is full or failing."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_storage_disk_errors_total', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreCacheDiskFailing}
      - eval_time: 90m
        alertname: PagestoreCacheDiskFailing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "The disk of the shard server is full or failing."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_storage_background_failures_total', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreBackgroundWorkFailing}
      - eval_time: 90m
        alertname: PagestoreBackgroundWorkFailing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "Check the object store, and maintenance_failed in the log."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_storage_quarantine_entries', values: 0+0x59 1+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestorePagesQuarantined}
      - eval_time: 90m
        alertname: PagestorePagesQuarantined
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "Their reads fail. The status page lists them."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_unshared_findings_total', values: 0+0x59 1+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreBranchContradictsSharedPage}
      - eval_time: 90m
        alertname: PagestoreBranchContradictsSharedPage
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "A branch has quarantined a page that a relative still serves. See finding_not_shared in the log, and verify that relative."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_storage_verification_lag_bytes', values: 1e8+0x59 9e9+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreVerificationLagging}
      - eval_time: 90m
        alertname: PagestoreVerificationLagging
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "Retention waits for it. See maintenance_failed in the log, or split the busy shard."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_integrity_findings_total', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreCorruptionFound}
      - eval_time: 90m
        alertname: PagestoreCorruptionFound
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "`pagestore scrub --report-only` shows the repairs."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_shard_failed_keys_total', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreReadsFailing}
      - eval_time: 90m
        alertname: PagestoreReadsFailing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "Check the quarantine and the object store."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_shard_read_seconds_bucket{le="0.005"}', values: 0+100x59 6000+10x60}
      - {series: 'pagestore_shard_read_seconds_bucket{le="0.1"}', values: 0+100x120}
      - {series: 'pagestore_shard_read_seconds_bucket{le="+Inf"}', values: 0+100x120}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreReadsSlow}
      - eval_time: 90m
        alertname: PagestoreReadsSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "The p99 is above 10 ms. Check load and lag on the status page."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_log_append_seconds_bucket{le="0.005"}', values: 0+100x59 6000+10x60}
      - {series: 'pagestore_log_append_seconds_bucket{le="0.1"}', values: 0+100x120}
      - {series: 'pagestore_log_append_seconds_bucket{le="+Inf"}', values: 0+100x120}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreCommitsSlow}
      - eval_time: 90m
        alertname: PagestoreCommitsSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "The p99 is above 50 ms. The status page names slowed writers. Otherwise check the disks of the log servers."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_log_throttled_seconds_total', values: 0+0x59 30+30x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreWritersThrottled}
      - eval_time: 90m
        alertname: PagestoreWritersThrottled
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "The status page names the shards. Split them, or add shard servers."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_unreadable_databases', values: 0+0x59 1+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreDatabaseUnreadable}
      - eval_time: 90m
        alertname: PagestoreDatabaseUnreadable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "A validation has failed. Run database list and database show."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_overloaded_workers', values: 0+0x59 1+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreWorkersOverloaded}
      - eval_time: 90m
        alertname: PagestoreWorkersOverloaded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "Migrations have not helped. Add shard servers."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_splits_total{outcome="aborted"}', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreSplitsAborted}
      - eval_time: 90m
        alertname: PagestoreSplitsAborted
        exp_alerts:
          - exp_labels: {severity: warning, outcome: aborted}
            exp_annotations: {description: "A controller of release 0.1 aborted the split. Repeat it."}
  - interval: 1m
    input_series:
      - {series: pagestore_credentials_expiry_unix_seconds, values: 1213200+0x120}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreCredentialsExpiring}
      - eval_time: 90m
        alertname: PagestoreCredentialsExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "Issue new credentials for the node within 14 days."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_follower_streaming{database="shop"}', values: 1+0x59 0+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreFollowerStopped}
      - eval_time: 90m
        alertname: PagestoreFollowerStopped
        exp_alerts:
          - exp_labels: {severity: critical, database: shop}
            exp_annotations: {description: "The WAL is not appended. Read the follower's log."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_follower_lag_bytes{database="shop"}', values: 1000+0x59 70000000+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreFollowerLagging}
      - eval_time: 90m
        alertname: PagestoreFollowerLagging
        exp_alerts:
          - exp_labels: {severity: warning, database: shop}
            exp_annotations: {description: "The log lacks over 64 MiB of the source's WAL."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_log_archive_lag_seconds', values: 280+0x59 340+60x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreArchiveLagging}
      - eval_time: 90m
        alertname: PagestoreArchiveLagging
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "The log is not archived. Check that the store accepts writes."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_ready', values: 1+0x29 0+0x90}
      - {series: 'pagestore_controller_servers{role="log-server",state="down"}', values: 0+0x59 1+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreNodeNotReadyWithLogServerDown}
      - eval_time: 90m
        alertname: PagestoreNodeNotReadyWithLogServerDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "Its logs can be stopped. Start the log server that is down, or mark it lost if it is the only one."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_shard_read_lease_refusals_total', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreReadLeasesMissing}
      - eval_time: 90m
        alertname: PagestoreReadLeasesMissing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {description: "Reads fail. A log has no majority that has caught up. Start the log servers that are down."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_servers{role="log-server",state="lost"}', values: 1+0x120}
      - {series: 'pagestore_controller_servers{role="log-server",state="down"}', values: 0+0x59 1+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreSeveralLogServersDown}
      - eval_time: 90m
        alertname: PagestoreSeveralLogServersDown
        exp_alerts:
          - exp_labels: {severity: critical, state: down, role: log-server}
            exp_annotations: {description: "Logs on two of them can neither commit nor serve reads. Start the servers."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_backups_total{outcome="failed"}', values: 0+0x59 1+1x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreBackupsFailing}
      - eval_time: 90m
        alertname: PagestoreBackupsFailing
        exp_alerts:
          - exp_labels: {severity: warning, outcome: failed}
            exp_annotations: {description: "The backups of the metadata are outdated. Check that the store accepts writes."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_compute_miss_seconds_bucket{le="0.05"}', values: 0+100x59 5997+97x60}
      - {series: 'pagestore_compute_miss_seconds_bucket{le="0.1"}', values: 0+100x120}
      - {series: 'pagestore_compute_miss_seconds_bucket{le="+Inf"}', values: 0+100x120}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreComputeMissesSlow}
      - eval_time: 90m
        alertname: PagestoreComputeMissesSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "The p99 is above 50 ms. Compare it with the read latency in `database show`."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_compute_commit_seconds_bucket{le="0.1"}', values: 0+100x59 5997+97x60}
      - {series: 'pagestore_compute_commit_seconds_bucket{le="0.25"}', values: 0+100x120}
      - {series: 'pagestore_compute_commit_seconds_bucket{le="+Inf"}', values: 0+100x120}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreComputeCommitsSlow}
      - eval_time: 90m
        alertname: PagestoreComputeCommitsSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {description: "The p99 is above 100 ms. `database show` tells whether and why the writer is slowed."}
  - interval: 1m
    input_series:
      - {series: 'pagestore_controller_loop_utilization_after_zone_loss{role="log-server"}', values: 0.7+0x59 0.8+0x60}
    alert_rule_test:
      - {eval_time: 55m, alertname: PagestoreNoCapacityForZoneLoss}
      - eval_time: 90m
        alertname: PagestoreNoCapacityForZoneLoss
        exp_alerts:
          - exp_labels: {severity: warning, role: log-server}
            exp_annotations: {description: "The other zones could not do the work of the largest one. Add servers of this role."}
