#include "shard/shard_worker.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/quote.h"
#include "integrity/scrubber.h"
#include "metadata/name_confirmation.h"
#include "net/rpc_handlers.h"
#include "net/step_monitor.h"
#include "protocol/controller_messages.h"
#include "protocol/manifest_copy_messages.h"
#include "protocol/route_copy_messages.h"
#include "router/frame_transfer.h"
#include "shard/activity_meter.h"
#include "shard/cache_eraser.h"
#include "shard/dependency_monitor.h"
#include "shard/failback_service.h"
#include "shard/findings/evidence_service.h"
#include "shard/findings/lease_renewer.h"
#include "shard/idle_shard_manager.h"
#include "shard/merge_service.h"
#include "shard/peers/peer_endpoint.h"
#include "shard/peers/replica_peers.h"
#include "shard/read_back_service.h"
#include "shard/serving/read_service.h"
#include "shard/stop_flush.h"
#include "storage/verification/evidence.h"

namespace pagestore {
namespace {

Counter& findings_counter =
    get_counter("audit_findings_total", "Keys that an audit has reported to this server.");

constexpr Duration kMaxScrubTailWait = 10s;
constexpr Duration kMaxOpeningWait = 1s;

WorkerContext replace_endpoint(const WorkerContext& context, RpcEndpoint& endpoint) {
  // The binding fails to compile if WorkerContext gets another member.
  const auto& [runtime, previous_endpoint, metadata_store, object_store, node, worker_index,
               data_directory, history_guard] = context;
  return {runtime, endpoint,     metadata_store, object_store,
          node,    worker_index, data_directory, history_guard};
}

std::unique_ptr<StorageEngine> create_engine(const WorkerContext& context, StorageOptions options) {
  return StorageEngine::create(context.runtime, context.object_store, std::move(options));
}

class DefaultShardWorker : public ShardWorker {
 public:
  DefaultShardWorker(const WorkerContext& context, ShardWorkerOptions options)
      : context_(context),
        peers_(context, options.storage),
        engine_(create_engine(context, options.storage)),
        channels_(context.runtime, context.endpoint,
                  std::bind_front(&DefaultShardWorker::on_channel_closed, this)),
        spool_(context, options.storage.write_buffer_bytes / 8,
               options.storage.disk_cache_bytes / 16,
               std::bind_front(&DefaultShardWorker::get_pointer_index, this)),
        replica_context_{
            peer_context_,  *engine_,
            channels_,      std::bind_front(&ShardReplicaTable::find_open_replica, &replicas_),
            ingest_meter_,  ingest_slicer_,
            lease_renewer_, spool_,
            replays_,       options.storage.max_unflushed_log_bytes},
        replicas_(replica_context_),
        idle_shards_(replica_context_, replicas_, options.idle_timeout),
        reads_(context, replicas_, options.storage),
        auditor_(context.runtime, context.endpoint, options.auditor),
        scrubber_(context.runtime, context.endpoint, context.node.incarnation,
                  engine_->get_findings(), options.scrub,
                  std::bind_front(&DefaultShardWorker::scrub_replicas, this)) {
    engine_->set_peer_source(peers_);
    handlers_.handle_request<ReadCachedRangeRequest>(
        tasks_, std::bind_front(&DefaultShardWorker::read_cached_range, this));
    handle_request<UpdateRoutesRequest>(&DefaultShardWorker::update_routes);
    handle_request<PingRequest>(&DefaultShardWorker::answer_ping);
    handle_request<GetRouteRequest>(&DefaultShardWorker::get_route);
    handle_request<GetRouteCopyRequest>(&DefaultShardWorker::get_route_copy);
    handle_request<GetShardStatusRequest>(&DefaultShardWorker::get_shard_status);
    handle_request<FindManifestCopiesRequest>(&DefaultShardWorker::find_manifest_copies);
    handle_request<FlushShardRequest>(&DefaultShardWorker::flush_shard);
    handle_request<GetHotKeysRequest>(&DefaultShardWorker::get_hot_keys);
    handle_request<ReportAuditFindingRequest>(&DefaultShardWorker::quarantine_finding);
    handle_request<FindMissingObjectsRequest>(&DefaultShardWorker::find_missing_objects);
    handle_request<ReadCachedObjectRequest>(&DefaultShardWorker::read_cached_object);
    handle_request<ListQuarantineFindingsRequest>(&DefaultShardWorker::list_quarantine_findings);
    handle_request<ListQuarantineRequest>(&DefaultShardWorker::list_quarantine);
    handle_request<ListSkippedDatabasesRequest>(&DefaultShardWorker::list_skipped_databases);
    handle_notification<StreamFrame>(&DefaultShardWorker::on_frame);
    handle_notification<StreamFramePart>(&DefaultShardWorker::on_frame_part);
    handle_notification<StreamEnd>(&DefaultShardWorker::on_stream_end);
    handle_notification<LongTailNotice>(&DefaultShardWorker::on_long_tail);
    tasks_.spawn(load_routes());
  }

  Task<> flush_long_tails(TimePoint deadline) override {
    TaskGroup tasks;
    tasks.spawn(wait_for_secondaries(context_.runtime, context_.endpoint, replicas_, deadline));
    co_await flush_before_stop(context_.runtime, replicas_, spool_, deadline);
    while (tasks.get_task_count() > 0) co_await sleep_for(context_.runtime, 5ms);
  }

  Task<> report_last_reads(TimePoint deadline) override {
    is_last_sample_due_ = true;
    co_await last_report_signal_.wait_until(deadline);
  }

 private:
  template <typename Request, typename Method>
  void handle_request(Method method) {
    handlers_.handle_request<Request>(
        tasks_, [this, method](Request request, const RpcChannelPtr& /*channel*/) {
          return (this->*method)(std::move(request));
        });
  }

  template <typename Notification, typename Method>
  void handle_notification(Method method) {
    handlers_.handle_notification<Notification>(std::bind_front(method, this));
  }

  void apply_route(DatabaseRoute route) {
    peer_endpoint_.apply_route(route);
    peers_.apply_route(route);
    replicas_.apply_route(std::move(route));
  }

  std::optional<uint64_t> get_pointer_index(const TailSpool::Key& key) const {
    if (const ManifestPointer* pointer = replicas_.find_pointer(key))
      return pointer->position.index;
    if (!has_loaded_routes_ || replicas_.is_attaching()) return 0;
    return std::nullopt;
  }

  Task<> load_routes() {
    co_await spool_.open_directory();
    Backoff backoff(context_.runtime, 20ms, 1s);
    Result<std::vector<DatabaseRoute>> routes = co_await load_worker_routes(context_);
    while (!routes) {
      log_warning("routes_load_failed", {{"error", routes.error()}});
      co_await backoff.sleep();
      routes = co_await load_worker_routes(context_);
    }
    for (DatabaseRoute& route : *routes) apply_route(std::move(route));
    has_loaded_routes_ = true;
    tasks_.spawn(run_cache_erasure(context_, *engine_, replicas_));
  }

  // An update that overtook the load could be undone by it, so the controller has to repeat it.
  [[nodiscard]] Status check_routes_loaded() const {
    if (has_loaded_routes_) return {};
    return make_error(ErrorCode::kUnavailable, "{} is loading its routes", context_.node.name);
  }

  Task<Result<EmptyResponse>> update_routes(UpdateRoutesRequest request) {
    CO_RETURN_IF_ERROR(check_routes_loaded());
    for (DatabaseRoute& route : request.routes) apply_route(std::move(route));
    for (const DatabaseId id : request.deleted_database_ids) {
      peer_endpoint_.remove_database(id);
      replicas_.remove_database(id);
    }
    if (request.inventory) replicas_.apply_inventory(*request.inventory);
    co_return EmptyResponse{};
  }

  Task<Result<PingRequest::Response>> answer_ping(PingRequest request) {
    CO_RETURN_IF_ERROR(check_routes_loaded());
    dependencies_.record_symptoms(engine_->get_io_failure_count(), replicas_.is_attaching(),
                                  engine_->get_pending_io_duration(),
                                  reads_.detect_stalled_reply());
    dependencies_.record_append_failures(engine_->get_append_failure_count());
    spool_.record_append_failures(engine_->get_append_failure_count());
    if (!dependencies_.is_degraded()) uncached_shards_.clear();
    const bool is_from_controller = !request.counts_recovering_logs;
    // The controller has to get the previous sample first.
    if (is_last_sample_due_ && is_from_controller && !activity_meter_.is_sampling() &&
        reported_sample_number_ == activity_meter_.get_sample_number()) {
      is_last_sample_due_ = false;
      reads_.stop_reads();
      co_await activity_meter_.take_last_sample(replicas_, context_.runtime.get_time(),
                                                dependencies_.is_degraded());
      last_report_signal_.notify_all();
    }
    const std::vector<ShardActivity>& shards = activity_meter_.get_activity(
        replicas_, context_.runtime.get_time(), dependencies_.is_degraded());
    PingRequest::Response response{
        .node_name = context_.node.name,
        .incarnation = context_.node.incarnation,
        .is_healthy = !dependencies_.is_degraded(),
        .unreachable_log_addresses =
            channels_.list_unreachable_addresses(PingRequest::kMinOutageDuration),
        .sample_number = activity_meter_.get_sample_number(),
        .loop_utilization_percent = get_loop_utilization_percent()};
    if (response.sample_number != *request.known_sample_number) response.shards = shards;
    if (is_from_controller) reported_sample_number_ = response.sample_number;
    co_return response;
  }

  Task<Result<DatabaseRoute>> get_route(GetRouteRequest request) {
    if (const HostedDatabase* database = replicas_.find_database(request.name);
        database != nullptr && accepts_database_id(request, database->get_route().database_id)) {
      DatabaseRoute route = database->get_route();
      if (request.database_id == DatabaseId::kNone) {
        CO_RETURN_IF_ERROR(co_await confirm_database_name(context_, route));
      }
      co_return route;
    }
    co_return make_error(ErrorCode::kNotLeader, "{} has no route of database '{}'",
                         context_.node.name, request.name);
  }

  Task<Result<DatabaseRoute>> get_route_copy(GetRouteCopyRequest request) {
    if (const HostedDatabase* database = replicas_.find_database(request.database_id)) {
      co_return database->get_route();
    }
    co_return make_error(ErrorCode::kUnavailable, "{} has no route of database_id={}",
                         context_.node.name, request.database_id);
  }

  // Lets a closed replica replay its tail first, so that it is as current as an open one.
  Task<Result<ShardReplicaTable::ReplicaPtr>> get_current_replica(DatabaseId database_id,
                                                                  ShardId shard_id) {
    const bool was_open = replicas_.find_open_replica(database_id, shard_id) != nullptr;
    CO_ASSIGN_OR_RETURN(const auto replica, replicas_.get_replica(database_id, shard_id));
    const TimePoint deadline = context_.runtime.get_time() + kMaxOpeningWait;
    while (!was_open && !replica->is_caught_up() && context_.runtime.get_time() < deadline) {
      co_await sleep_for(context_.runtime, 1ms);
    }
    co_return replica;
  }

  Task<Result<std::vector<uint32_t>>> find_manifest_copies(FindManifestCopiesRequest request) {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < request.manifests.size(); ++index) {
      const auto& [database_id, shard_id, pointer] = request.manifests[index];
      const ShardReplica* replica = replicas_.find_open_replica(database_id, shard_id);
      if (replica && replica->is_primary() && replica->get_store()->is_first_fetch_stalled()) {
        uncached_shards_.insert({database_id, shard_id});
      }
      if (uncached_shards_.contains({database_id, shard_id})) continue;
      if (co_await engine_->has_manifest_copy(database_id, shard_id, pointer)) {
        indexes.push_back(index);
      }
    }
    co_return indexes;
  }

  Task<Result<ShardStatus>> get_shard_status(GetShardStatusRequest request) {
    CO_ASSIGN_OR_RETURN(const auto replica,
                        co_await get_current_replica(request.database_id, request.shard_id));
    if (request.starts_warm_up) replica->start_warm_up();
    ShardStatus status = replica->get_status();
    status.stored_bytes = get_reported_stored_bytes(*replica, dependencies_.is_degraded());
    // The controller promotes a replica that is still warming up, if it gets its status.
    const bool has_manifest = status.manifest.object_name.empty() || status.stored_bytes > 0;
    if (request.starts_warm_up && !status.is_warm &&
        (!has_manifest || replica->is_prefetch_failing() || dependencies_.is_degraded())) {
      co_return make_error(ErrorCode::kUnavailable, "{} cannot read the layers of shard_id={} yet",
                           context_.node.name, request.shard_id);
    }
    co_return status;
  }

  Task<Result<ManifestPointer>> flush_shard(FlushShardRequest request) {
    CO_ASSIGN_OR_RETURN(const auto replica,
                        co_await get_current_replica(request.database_id, request.shard_id));
    if (!replica->is_primary()) {
      co_return make_error(ErrorCode::kNotLeader, "{} is not the primary of shard_id={}",
                           context_.node.name, request.shard_id);
    }
    const std::shared_ptr<ShardStore> store = replica->get_store();
    co_return co_await store->flush();
  }

  Task<Result<GetHotKeysRequest::Response>> get_hot_keys(GetHotKeysRequest request) {
    CO_ASSIGN_OR_RETURN(const auto replica,
                        replicas_.get_replica(request.database_id, request.shard_id));
    // The difference wraps around if the known count is that of another primary.
    const uint64_t read_count = replica->get_read_count();
    const uint64_t new_count =
        std::min(read_count - request.known_read_count, request.max_read_count);
    co_return GetHotKeysRequest::Response{
        replica->get_store()->get_hot_keys(replica->get_info().range, new_count), read_count};
  }

  Task<Result<EmptyResponse>> quarantine_finding(ReportAuditFindingRequest request) {
    CO_ASSIGN_OR_RETURN(const auto replica,
                        replicas_.get_replica(request.database_id, request.shard_id));
    findings_counter.Increment();
    replica->get_store()->quarantine_key(make_finding(request.finding).failed_keys.front());
    co_return EmptyResponse{};
  }

  Task<Result<ListQuarantineFindingsRequest::Response>> list_quarantine_findings(
      ListQuarantineFindingsRequest request) {
    CO_RETURN_IF_ERROR(check_routes_loaded());
    co_await wait_for_attachments();
    ListQuarantineFindingsRequest::Response response;
    const auto& open_replicas = replicas_.get_open_replicas();
    auto& [database_id, shard_id] = request.after_shard;
    while (response.findings.size() < ListQuarantineFindingsRequest::kMinFindingCount) {
      const auto entry = open_replicas.upper_bound({database_id, shard_id});
      if (entry == open_replicas.end() ||
          (request.database_id != DatabaseId::kNone && entry->first.first != request.database_id)) {
        co_return response;
      }
      std::tie(database_id, shard_id) = entry->first;
      const ShardReplicaTable::ReplicaPtr replica = entry->second;
      const std::shared_ptr<ShardStore> store = replica->get_store();
      if (auto findings = co_await store->load_quarantine_findings()) {
        std::ranges::move(*findings, std::back_inserter(response.findings));
      } else if (response.error.empty()) {
        response.error = fmt::format("cannot list the quarantine of database_id={} shard_id={}: {}",
                                     database_id, shard_id, findings.error());
      }
      co_await yield_to_io(context_.runtime);
    }
    response.last_shard = request.after_shard;
    co_return response;
  }

  Task<Result<ListQuarantineRequest::Response>> list_quarantine(ListQuarantineRequest request) {
    CO_RETURN_IF_ERROR(check_routes_loaded());
    ListQuarantineRequest::Response response;
    for (const auto& [key, replica] : replicas_.get_open_replicas()) {
      if (request.database_id != DatabaseId::kNone && key.first != request.database_id) continue;
      // The listing of one database names every shard with an entry, as a merge requires.
      bool needs_entry = request.database_id != DatabaseId::kNone;
      for (QuarantineEntry& entry : replica->get_store()->list_quarantine()) {
        if (++response.entry_count > kMaxListedQuarantineCount && !needs_entry) continue;
        needs_entry = false;
        entry.database_name = replica->get_database().get_route().name;
        entry.logical_id = replica->get_info().get_logical_id();
        response.entries.push_back(std::move(entry));
      }
    }
    co_return response;
  }

  void start_audit(const StreamFrame& frame) {
    const ShardId shard_id = frame.batches.front().shard_id;
    const auto replica = replicas_.get_replica(frame.database_id, shard_id);
    if (!replica || !(*replica)->is_primary()) return;
    auditor_.start_audit({*replica, &(*replica)->get_database().get_client()},
                         frame.from.index + 1);
  }

  Task<Result<EmptyResponse>> find_missing_objects(FindMissingObjectsRequest request) {
    CO_ASSIGN_OR_RETURN(const auto replica,
                        co_await get_current_replica(request.database_id, request.shard_id));
    const std::shared_ptr<ShardStore> store = replica->get_store();
    CO_RETURN_IF_ERROR(co_await store->find_missing_objects());
    co_return EmptyResponse{};
  }

  Task<Result<Buffer>> read_cached_object(ReadCachedObjectRequest request) {
    CO_ASSIGN_OR_RETURN(const auto replica,
                        replicas_.get_replica(request.database_id, request.shard_id));
    const std::shared_ptr<ShardStore> store = replica->get_store();
    co_return co_await store->read_cached_copy(std::move(request.part));
  }

  Task<Result<Buffer>> read_cached_range(ReadCachedRangeRequest request,
                                         const RpcChannelPtr& channel) {
    channel->allow_parallel_writes();
    return engine_->read_cached_range(std::move(request));
  }

  Task<> wait_for_attachments() {
    const TimePoint deadline = context_.runtime.get_time() + kMaxOpeningWait;
    while (replicas_.is_attaching() && context_.runtime.get_time() < deadline) {
      co_await sleep_for(context_.runtime, 10ms);
    }
  }

  Task<> load_commit_lsn(Database& database, Lsn& commit_lsn) {
    for (Backoff backoff(context_.runtime, 20ms, 1s);; co_await backoff.sleep()) {
      const Result<LogStatus> status = co_await database.get_log_status();
      if (!status) continue;
      commit_lsn = status->commit_position.lsn;
      co_return;
    }
  }

  // The log after a primary's position can have evidence against its pages.
  Task<Status> wait_for_log_tail(const ShardReplica& replica, Duration timeout) {
    const TimePoint deadline = context_.runtime.get_time() + timeout;
    // A stream that has broken silently still counts as live, so the leader names the log's end.
    Lsn commit_lsn = kMaxLsn;
    TaskGroup tasks;
    tasks.spawn(load_commit_lsn(replica.get_database().get_client(), commit_lsn));
    const auto has_ingested_tail = [&] {
      if (!replica.is_caught_up()) return false;
      const ShardInfo& info = replica.get_info();
      return info.state == ShardState::kAborted ||
             replica.get_store()->get_position().lsn >= std::min(commit_lsn, info.end_lsn);
    };
    for (Backoff backoff(context_.runtime, 1ms, 50ms); replica.is_primary() && !has_ingested_tail();
         co_await backoff.sleep()) {
      if (context_.runtime.get_time() < deadline) continue;
      co_return make_error(ErrorCode::kUnavailable,
                           "shard_id={} of database {} has not ingested the evidence above lsn={}",
                           replica.get_info().id,
                           quote_text(replica.get_database().get_route().name),
                           replica.get_store()->get_position().lsn);
    }
    co_return {};
  }

  Task<Status> scrub_replicas(DatabaseId database_id, ScrubPacer& pacer) {
    const TimePoint start_time = context_.runtime.get_time();
    Status first_failure = check_routes_loaded();
    co_await wait_for_attachments();
    bool is_complete =
        first_failure && database_id == DatabaseId::kNone && !replicas_.is_attaching();
    absl::erase_if(scrub_pass_numbers_, [this](const auto& entry) {
      return replicas_.find_pointer(entry.first) == nullptr;
    });
    // The first shard of the present database that the pass omits. A later shard has only the data
    // of its ancestors and newer data, and splits can be faster than the pass.
    ShardReplicaTable::ReplicaKey end_key;
    for (ShardReplicaTable::ReplicaKey key{database_id, ShardId::kNone};;) {
      const std::optional next_key = replicas_.find_next_key(key);
      if (!next_key || (database_id != DatabaseId::kNone && next_key->first != database_id)) {
        if (is_complete) engine_->evict_unscrubbed_files(start_time);
        co_return first_failure;
      }
      key = *next_key;
      const uint64_t pass_number = scrubber_.get_pass_number();
      const ShardReplicaTable::ReplicaPtr replica = *replicas_.get_replica(key.first, key.second);
      if (key.first != end_key.first) {
        end_key = {key.first, replica->get_database().get_map().get_next_shard_id()};
      } else if (key >= end_key) {
        is_complete = false;  // Its cached files stay unchecked, and can be needed for a repair.
        continue;
      }
      const Status tail_status =
          co_await wait_for_log_tail(*replica, first_failure ? kMaxScrubTailWait : 0s);
      const std::shared_ptr<ShardStore> store = replica->get_store();
      const uint32_t promotion_count = replica->get_promotion_count();
      const Status status = co_await store->scrub(pacer);
      if (replica->is_primary() && replica->get_promotion_count() == promotion_count &&
          replica->get_store() == store) {
        scrub_pass_numbers_[key] = std::max(scrub_pass_numbers_[key], pass_number);
      }
      is_complete &= status.has_value();
      if (first_failure && replica->is_primary()) first_failure = status ? tail_status : status;
      co_await yield_to_io(context_.runtime);
    }
  }

  Task<Result<ListSkippedDatabasesRequest::Response>> list_skipped_databases(
      ListSkippedDatabasesRequest request) {
    ListSkippedDatabasesRequest::Response database_ids;
    for (const auto& [database_id, shard_id] : request.shards) {
      const auto entry = scrub_pass_numbers_.find({database_id, shard_id});
      if (entry == scrub_pass_numbers_.end() || entry->second < request.first_pass_number) {
        database_ids.push_back(database_id);
      }
    }
    co_return database_ids;
  }

  void on_frame(const StreamFrame& frame, const RpcChannelPtr& channel) {
    // The map comes first: no replica may reach a position without the map of that position.
    if (HostedDatabase* database =
            frame.map ? replicas_.find_database(frame.database_id) : nullptr) {
      // With the new map, a parent would end before the entry that continues its children's
      // streams.
      for (const ShardId shard_id : frame.idle_shard_ids) {
        ShardReplica* replica = replicas_.find_open_replica(frame.database_id, shard_id);
        if (replica != nullptr) replica->apply_queued_frames(kMaxLsn);
      }
      database->update_map(*frame.map);
    }
    const auto deliver = [&](ShardId shard_id, auto handler, auto... arguments) {
      ShardReplica* replica = replicas_.find_open_replica(frame.database_id, shard_id);
      if (replica != nullptr && replica->is_subscribed_on(*channel)) {
        (replica->*handler)(*channel, frame, arguments...);
      } else {
        // The log server starts the streams of split children without a request.
        channel->notify(Unsubscribe{frame.database_id, shard_id});
      }
    };
    for (const StreamFrame::Batch& batch : frame.batches) {
      deliver(batch.shard_id, &ShardReplica::on_frame, &batch);
    }
    for (const ShardId shard_id : frame.idle_shard_ids) {
      deliver(shard_id, &ShardReplica::on_frame, nullptr);
    }
    for (const ShardId shard_id : frame.confirmed_shard_ids) {
      deliver(shard_id, &ShardReplica::on_confirmation);
    }
    if (storage::kVerifiesReplay && !frame.batches.empty() && auditor_.is_ready())
      start_audit(frame);
  }

  void on_frame_part(const StreamFramePart& part, const RpcChannelPtr& channel) {
    const Result<std::optional<StreamFrame>> frame =
        channels_.get_frame_assembler().add_part(*channel, part);
    if (!frame) {
      log_error("stream_frame_malformed", {{"error", frame.error()}});
      channel->close();
    } else if (frame->has_value()) {
      on_frame(**frame, channel);
    }
  }

  void on_stream_end(const StreamEnd& end, const RpcChannelPtr& channel) {
    if (ShardReplica* replica = replicas_.find_open_replica(end.database_id, end.shard_id)) {
      replica->on_stream_end(*channel, end.cause);
    }
  }

  void on_long_tail(const LongTailNotice& notice, const RpcChannelPtr& /*channel*/) {
    idle_shards_.queue_watch({notice.database_id, notice.shard_id});
  }

  void on_channel_closed(const Address& address, const RpcChannel& channel) {
    idle_shards_.on_channel_closed(address);
    channels_.get_frame_assembler().remove_channel(channel);
    const Error cause{ErrorCode::kUnavailable, "the channel is closed"};
    for (const auto& [key, replica] : replicas_.get_open_replicas())
      replica->on_stream_end(channel, cause);
  }

  const WorkerContext& context_;
  PeerEndpoint peer_endpoint_{context_};
  const WorkerContext peer_context_ = replace_endpoint(context_, peer_endpoint_);
  ReplicaPeers peers_;  // Copies of layers must not load the log servers.
  const std::unique_ptr<StorageEngine> engine_;
  StreamChannels channels_;
  IngestMeter ingest_meter_;
  TimeSlicer ingest_slicer_{context_.runtime, 20us};
  LeaseRenewer lease_renewer_{context_.runtime, context_.endpoint, channels_};
  TailSpool spool_;
  ReplayAdmission replays_{context_.runtime};
  const ReplicaContext replica_context_;
  ShardReplicaTable replicas_;
  IdleShardManager idle_shards_;
  ReadService reads_;
  MergeService merges_{context_, *engine_};
  ReadBackService read_backs_{context_, replicas_};
  EvidenceService evidence_{context_, replicas_};
  FailbackService failbacks_{context_, *engine_, replicas_};
  audit::BackgroundAuditor auditor_;
  // The last pass in which this worker has scrubbed each shard as its primary.
  absl::btree_map<ShardReplicaTable::ReplicaKey, uint64_t> scrub_pass_numbers_;
  Scrubber scrubber_;
  ActivityMeter activity_meter_;
  uint64_t reported_sample_number_ = 0;
  bool is_last_sample_due_ = false;
  Signal last_report_signal_{context_.runtime};
  DependencyMonitor dependencies_{context_};
  RpcHandlers handlers_{context_.endpoint};
  // Those of which this worker has had only the manifest in the present outage. It denies that
  // copy also after the shard has left, so that no shard alternates between two such workers.
  absl::btree_set<ShardReplicaTable::ReplicaKey> uncached_shards_;
  bool has_loaded_routes_ = false;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<ShardWorker> ShardWorker::create(const WorkerContext& context,
                                                 ShardWorkerOptions options) {
  if (options.storage.cache_directory.empty()) {
    options.storage.cache_directory = context.data_directory + "/cache";
  }
  return std::make_unique<DefaultShardWorker>(context, std::move(options));
}

}  // namespace pagestore
