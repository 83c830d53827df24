#pragma once

#include "controller/ancestor_checker.h"
#include "controller/backup_scrubber.h"
#include "controller/change_sequencer.h"
#include "controller/databases/branch_creator.h"
#include "controller/databases/database_lifecycle.h"
#include "controller/databases/database_validator.h"
#include "controller/databases/usage_manager.h"
#include "controller/finding_sharer.h"
#include "controller/health/busy_leader_monitor.h"
#include "controller/placement/load_balancer.h"
#include "controller/placement/log_balancer.h"
#include "controller/placement/reconciler.h"
#include "controller/placement/repair_queue.h"
#include "controller/placement/shard_migrator.h"
#include "controller/placement/warm_replica_policy.h"
#include "controller/placement/worker_mover.h"
#include "controller/resharding/cold_shard_policy.h"
#include "controller/resharding/map_pruner.h"
#include "controller/resharding/partition_policy.h"
#include "controller/resharding/split_coordinator.h"
#include "controller/retention/retention_manager.h"
#include "controller/route_publisher.h"
#include "controller/server_registry.h"
#include "controller/status_reporter.h"
#include "controller/version_activation.h"
#include "controller/writer_search.h"
#include "protocol/deletion_messages.h"
#include "protocol/origin_messages.h"

namespace pagestore {

// All state of one term. It connects the parts, and is destroyed when the term is lost.
class ActiveController final : private CatalogObserver, private MonitorObserver {
 public:
  ActiveController(WorkerContext& worker, const ControllerOptions& options, Term term);

  // Loads the catalog and controls the cluster. Returns why the term was lost.
  Task<Error> run();

  // Returns true if the catalog is loaded and the term was confirmed within the last few seconds.
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] uint64_t get_term_number() const { return term_.get_number(); }
  // Tasks that use this object run here.
  [[nodiscard]] TaskGroup& get_tasks() { return tasks_; }

  Task<Result<DatabaseRoute>> handle_request(CreateDatabaseRequest request);
  Task<Result<Validation>> handle_request(AcceptDatabaseRequest request) {
    return validator_.accept_database(request);
  }
  Task<Result<EmptyResponse>> handle_request(RecordSourceRequest request) {
    return validator_.record_source(request);
  }
  Task<Result<EmptyResponse>> handle_request(SetWriterZoneRequest request) {
    return log_balancer_.set_writer_zone(std::move(request));
  }
  Task<Result<DatabaseRoute>> handle_request(CreateBranchRequest request) {
    return branches_.create_branch(std::move(request));
  }
  Task<Result<EmptyResponse>> handle_request(RenameDatabaseRequest request);
  Task<Result<EmptyResponse>> handle_request(ShareFindingRequest request) {
    return finding_sharer_.share_finding(std::move(request));
  }
  Task<Result<DatabaseRoute>> handle_request(GetRouteRequest request);
  Task<Result<SplitShardRequest::Response>> handle_request(SplitShardRequest request);
  Task<Result<MergeShardsRequest::Response>> handle_request(MergeShardsRequest request);
  Task<Result<EmptyResponse>> handle_request(DeleteDatabaseRequest request) {
    return delete_database(request.database_id, std::nullopt);
  }
  Task<Result<EmptyResponse>> handle_request(DeleteIdleDatabaseRequest request) {
    return delete_database(request.database_id, request.commit_lsn);
  }
  Task<Result<EmptyResponse>> handle_request(LeaseLsnRequest request);
  Task<Result<DatabaseUsage>> handle_request(GetUsageRequest request);
  Task<Result<GetOriginRequest::Response>> handle_request(GetOriginRequest request);
  Task<Result<LimitStatus>> handle_request(GetLimitsRequest request);
  Task<Result<LimitStatus>> handle_request(SetLimitsRequest request);
  Task<Result<RetentionStatus>> handle_request(GetRetentionRequest request);
  Task<Result<RetentionStatus>> handle_request(SetRetentionRequest request);
  Task<Result<RetentionStatus>> handle_request(ReleaseLeaseRequest request);
  Task<Result<std::vector<DatabaseRoute>>> handle_request(GetWorkerRoutesRequest request);
  Task<Result<std::vector<DatabaseSummary>>> handle_request(ListDatabasesRequest request);
  Task<Result<GetWriterStatusRequest::Response>> handle_request(GetWriterStatusRequest request) {
    return find_writer_connection(context_, request);
  }
  Task<Result<VerifyBackupsRequest::Response>> handle_request(VerifyBackupsRequest request) {
    CO_ASSIGN_OR_RETURN(auto response, co_await backup_scrubber_.verify_backups(request));
    if (request.after_id == DatabaseId::kNone) {
      CO_ASSIGN_OR_RETURN(std::vector<Finding> findings,
                          co_await finding_sharer_.list_unshared_findings(request.database_id));
      std::ranges::move(findings, std::back_inserter(response.findings));
    }
    co_return response;
  }
  Task<Result<ClusterVersions>> handle_request(GetVersionsRequest /*request*/) {
    return load_versions(context_);
  }
  Task<Result<EmptyResponse>> handle_request(ActivateVersionRequest request) {
    return activate_version(context_, backups_, request.version);
  }
  Task<Result<std::vector<ServerSummary>>> handle_request(ListServersRequest request);
  Task<Result<EmptyResponse>> handle_request(ChangeServerRequest request);
  Task<Result<DatabaseRoute>> handle_request(MigrateShardRequest request);
  Task<Result<ClusterActivity>> handle_request(GetClusterActivityRequest request);
  Task<Result<std::vector<DatabaseActivity>>> handle_request(ListDatabaseActivityRequest request);

  template <OrderedChange Request, typename Response = typename OrderedRequest<Request>::Response>
  Task<Result<Response>> handle_request(OrderedRequest<Request> request) {
    const std::string subject = make_change_subject(request.change);
    if (!sequencer_.admit_change(subject, request.sequence)) {
      co_return Response(sequencer_.issue_sequence());
    }
    CO_ASSIGN_OR_RETURN(auto response, co_await handle_request(std::move(request.change)));
    sequencer_.invalidate_sequences(subject);
    co_return Response(std::move(response));
  }

 private:
  Task<Result<EmptyResponse>> delete_database(DatabaseId database_id, std::optional<Lsn> idle_lsn);
  Task<> load_and_poll();
  Task<Status> load_catalog();
  void record_use(DatabaseId database_id);
  // For an ID without a live record. Returns false if a rollback of etcd can have lost the
  // database, or if a later term can have created it.
  [[nodiscard]] bool is_known_as_deleted(DatabaseId database_id) const;
  // Returns the database, or nullptr after correcting a worker that should not have it.
  const DatabaseRecord* find_reported_database(const WorkerId& worker, DatabaseId database_id);

  void on_database_change(const DatabaseRecord* previous, const DatabaseRecord& current) override;
  void on_server_change(const ServerRecord* previous, const ServerRecord& current) override;
  void on_health_change(const std::string& node_name, ServerHealth health) override;
  void on_log_connectivity_change(const std::string& node_name) override {
    repairs_.schedule_server(node_name);
  }
  void on_ping_response(const WorkerId& worker, const PingRequest::Response& response) override;

  const WorkerContext& worker_;
  Term term_;
  bool is_loaded_ = false;
  bool is_ready_ = false;                             // The registrations have been read as well.
  DatabaseId last_confirmed_id_ = DatabaseId::kNone;  // See load_last_confirmed_id.
  Catalog catalog_;
  CatalogWriter writer_;
  ServerMonitor monitor_;
  Placer placer_;
  TermContext context_;
  ChangeSequencer sequencer_{context_.runtime.get_random()};
  BackupWriter backups_;
  BackupScrubber backup_scrubber_{context_, backups_};
  ServerRegistry registry_{context_, monitor_, backups_};
  RoutePublisher publisher_{context_};
  ActivityTracker activity_{context_.runtime, context_.options};
  RepairQueue repairs_{context_, activity_};
  MoveAdmission admission_{context_, repairs_};
  BusyLeaderMonitor busy_leaders_{context_};
  BranchFamilies families_{context_};
  SharedObjects shared_objects_{context_, backups_, families_, [this](DatabaseId database_id) {
                                  lifecycle_.on_references_released(database_id);
                                  retention_.on_references_released(database_id);
                                }};
  DatabaseLifecycle lifecycle_{context_, backups_, families_, shared_objects_};
  BranchCreator branches_{context_, families_, lifecycle_};
  FindingSharer finding_sharer_{context_, families_};
  AncestorChecker ancestor_checker_{context_};
  DatabaseValidator validator_{context_, backups_};
  SplitCoordinator splits_{context_};
  ShardMigrator migrator_{context_};
  WarmReplicaPolicy warm_replicas_{context_, admission_};
  LoadTracker loads_{context_};
  HotStripePolicy hot_stripes_{context_, loads_};
  MergeCoordinator merges_{context_, backups_};
  PartitionPolicy partitions_{context_, loads_, splits_, merges_};
  LoadBalancer load_balancer_{context_, admission_, loads_,     hot_stripes_,
                              splits_,  migrator_,  partitions_};
  LogBalancer log_balancer_{context_, admission_};
  Reconciler reconciler_{context_,  admission_, placer_,      loads_,
                         activity_, migrator_,  log_balancer_};
  RetentionManager retention_{context_, backups_, families_, shared_objects_};
  ColdShardPolicy cold_shards_{context_, loads_, merges_};
  WorkerMover worker_mover_{context_};
  MapPruner map_pruner_{context_, backups_};
  StatusReporter reporter_{context_};
  UsageManager usage_{context_, backups_};
  TaskGroup tasks_;
};

}  // namespace pagestore
