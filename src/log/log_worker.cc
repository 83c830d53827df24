// Dispatches the requests of a log worker.
#include "log/log_worker.h"

#include "base/test_hook.h"
#include "integrity/scrubber.h"
#include "log/archive/archive_uploader.h"
#include "log/archive/journal_cleaner.h"
#include "log/archive/journal_eraser.h"
#include "log/archive/tail_archiver.h"
#include "log/entry_reader.h"
#include "log/finding_requests.h"
#include "log/follower_order.h"
#include "log/hedged_log_reader.h"
#include "log/journal/journal_lag_meter.h"
#include "log/large_reply_limit.h"
#include "log/leader/writer_connections.h"
#include "log/log_scrub.h"
#include "log/replica_table.h"
#include "log/replication/follower.h"
#include "log/space_refusal_tracker.h"
#include "log/traffic_counters.h"
#include "metadata/history_guard.h"
#include "net/client_quota.h"
#include "net/step_monitor.h"
#include "protocol/archive_messages.h"
#include "protocol/audit_messages.h"
#include "protocol/candidate_messages.h"
#include "protocol/deletion_messages.h"
#include "protocol/log_release_messages.h"
#include "protocol/log_wait_messages.h"
#include "protocol/read_access.h"
#include "protocol/record_cursors.h"
#include "protocol/route_copy_messages.h"
#include "protocol/traffic_messages.h"
#include "protocol/writer_messages.h"

namespace pagestore {
namespace {

constexpr size_t kRoutesPerYield = 32;
// A peer or the controller waits this long for a starting worker, instead of retrying later.
constexpr Duration kMaxLoadWait = 200ms;

// The link's meter ignores loopback, so tests of real processes force its result.
bool is_link_limit_forced() { return is_test_hook_active("force.log.limited_link"); }

// Every log with appends has delegates, whatever its rate.
LogOptions force_delegation(LogOptions options) {
  options.link_limit.relief_duration = 24h;
  options.delegation.min_bytes_per_second = 0;
  return options;
}

class LogWorkerImpl final : public LogWorker {
 public:
  LogWorkerImpl(WorkerContext& context, const LogOptions& options)
      : environment_(context, is_link_limit_forced() ? force_delegation(options) : options),
        table_(environment_),
        cleaner_(environment_, archive_verifier_,
                 [this](DatabaseId id) { return table_.find_stored_replica(id); }),
        load_signal_(context.runtime),
        scrubber_(context.runtime, context.endpoint, context.node.incarnation,
                  environment_.findings, options.scrub,
                  std::bind_front(&LogWorkerImpl::scrub, this)) {
    register_handlers<UpdateRoutesRequest, PingRequest, GetWriterStatusRequest, ChangeMapRequest,
                      GetLogStatusRequest, ReleaseLogRequest, FenceRequest, ReplicateRequest,
                      RequestHandshakeRequest, FetchLogRequest, FetchPayloadRequest,
                      GetLogTrafficRequest>();
    register_handlers<CheckCandidateRequest, GetWalPositionRequest, ReadBackArchiveRequest>();
    register_handlers<ReadLeaseRequest, ReadFindingRequest, ListWriterActivityRequest>();
    register_reader_handlers<ReadLogRequest, AwaitLogRequest, ListRecordCursorsRequest>();
    register_handlers<AppendFindingRequest, SetFirstLogIndexRequest, CloseIdleLogRequest>();
    register_handlers<PrepareBranchRequest, GetRouteCopyRequest, ListSkippedDatabasesRequest>();
    register_writer_handlers<OpenWriterRequest, AnnounceWriterRequest, AppendRequest,
                             AppendPartRequest, CompressibleAppendRequest>();
    register_handlers<GetComputeFilesRequest, SaveComputeFilesRequest>();
    register_writer_handlers<AnnounceFollowerRequest, AnnounceComputeRequest>();
    register_writer_handlers<OpenMarkedWriterRequest, AnnounceMarkedWriterRequest>();
    register_handlers<CloseMarkedWriterRequest, WatchWriterRequest, TakeOverRequest>();
    register_handlers<ShareCachedPagesRequest, GetCachedPagesRequest>();
    register_handlers<ReportHorizonRequest, GetHorizonRequest>();
    environment_.on_log_left = [this](DatabaseId database_id) {
      archive_verifier_.remove_log(database_id);
      eraser_.request_erasure();
    };
    environment_.on_lost_entry = [this](DatabaseId id, LogPosition position, bool has_io_error) {
      if (const ReplicaPtr replica = table_.find_stored_replica(id)) {
        archive_verifier_.request_trim(replica, position, has_io_error);
      }
    };
    if (is_link_limit_forced()) environment_.mark_link_limited();
    environment_.tasks.spawn(run());
  }

  ~LogWorkerImpl() override { environment_.tasks.cancel_all(); }

  void set_observer(LogObserver& observer) override { environment_.observer = &observer; }

  [[nodiscard]] WriterThrottle get_writer_throttle(DatabaseId database_id) const override {
    const auto leader = table_.find_leader(database_id);
    return leader ? leader->get_writer_throttle() : WriterThrottle{};
  }

  const LogStatus* find_status(DatabaseId database_id) override {
    const ReplicaPtr replica = table_.find_member_replica(database_id);
    return replica ? replica->find_status() : nullptr;
  }

  LogDelegation get_delegation(DatabaseId database_id) override {
    const ReplicaPtr replica = table_.find_member_replica(database_id);
    return replica ? replica->get_delegation() : LogDelegation{};
  }

  uint64_t get_trimmed_index(DatabaseId database_id) override {
    return table_.find_member_replica(database_id)->get_base_index();
  }

  uint64_t count_journal_bytes(DatabaseId database_id, uint64_t after_index) override {
    const ReplicaPtr replica = table_.find_member_replica(database_id);
    if (!replica) return 0;
    const uint64_t commit_index = replica->get_commit_index();
    return replica->count_bytes(std::clamp(after_index, replica->get_base_index(), commit_index),
                                commit_index);
  }

  LogReadEstimate estimate_read(DatabaseId database_id, uint64_t first_index,
                                size_t max_bytes) override {
    const ReplicaPtr replica = table_.find_member_replica(database_id);
    return replica ? estimate_committed_read(*replica, first_index, max_bytes) : LogReadEstimate{};
  }

  Task<Result<std::vector<LogEntryPtr>>> read_entries(DatabaseId database_id, uint64_t first_index,
                                                      size_t max_bytes) override {
    CO_ASSIGN_OR_RETURN(const ReplicaPtr replica, get_replica(database_id));
    co_return co_await read_committed_entries(replica, first_index, max_bytes);
  }

  void apply_progress(uint64_t channel_id, const StreamProgress& report) override {
    if (const auto leader = table_.find_leader(report.database_id)) {
      leader->get_admission().apply_progress(channel_id, report);
    }
  }

  void remove_progress(DatabaseId database_id, uint64_t channel_id,
                       std::optional<ShardId> shard_id) override {
    const auto leader = table_.find_leader(database_id);
    if (!leader) return;
    leader->get_admission().remove_shard_credits([&](uint64_t channel, ShardId shard) {
      return channel == channel_id && shard == shard_id.value_or(shard);
    });
  }

 private:
  template <typename... Requests>
  void register_handlers() {
    (environment_.context.endpoint.handle_request<Requests>(
         environment_.tasks,
         [this](Requests request, const RpcChannelPtr& /*channel*/) {
           return dispatch(std::move(request));
         }),
     ...);
  }

  template <typename... Requests>
  void register_reader_handlers() {
    (environment_.context.endpoint.handle_request<Requests>(
         environment_.tasks,
         [this](Requests request, const RpcChannelPtr& channel, TimePoint deadline) {
           return dispatch(std::move(request), LogReader{channel, deadline});
         }),
     ...);
  }

  // Returns true if the sender has opened a writer, and repeats request to every later leader.
  template <typename Request>
  static bool is_periodic_announcement(const Request& request) {
    if constexpr (std::is_same_v<Request, AnnounceComputeRequest>) return request.writer_epoch != 0;
    return std::is_same_v<Request, AnnounceFollowerRequest>;
  }

  template <typename... Requests>
  void register_writer_handlers() {
    (environment_.context.endpoint.handle_request<Requests>(
         environment_.tasks,
         [this](Requests request, const RpcChannelPtr& channel) {
           if (!is_loaded_ || table_.find_stored_replica(request.database_id)) {
             writer_connections_.record_request(request, channel, environment_.runtime.get_time());
           }
           if (const auto leader = is_periodic_announcement(request)
                                       ? table_.find_leader(request.database_id)
                                       : nullptr) {
             leader->watch_writer(channel);
           }
           return dispatch_writer_request(std::move(request), channel);
         }),
     ...);
  }

  template <typename Request>
  auto dispatch_writer_request(Request request, const RpcChannelPtr& channel) {
    if constexpr (std::is_same_v<Request, OpenMarkedWriterRequest> ||
                  std::is_same_v<Request, AnnounceMarkedWriterRequest>) {
      return dispatch(std::move(request), channel);
    } else {
      if constexpr (std::is_same_v<Request, CompressibleAppendRequest> ||
                    std::is_same_v<Request, AppendPartRequest>) {
        auto leader = table_.find_leader(request.database_id);
        if (const auto epoch = leader ? leader->find_silent_marked_writer() : std::nullopt)
          return append_and_watch(std::move(request), std::move(leader), *epoch, channel);
      }
      return dispatch(std::move(request));
    }
  }

  // A marked writer may append to a new leader and exit before its next announcement. Only the
  // success of the append shows that its sender has writer_epoch.
  template <typename Request>
  Task<Result<typename Request::Response>> append_and_watch(Request request,
                                                            std::shared_ptr<Leader> leader,
                                                            uint64_t writer_epoch,
                                                            RpcChannelPtr channel) {
    auto response = co_await dispatch(std::move(request));
    if (response) leader->watch_marked_writer(writer_epoch, channel);
    co_return response;
  }

  template <typename Request, typename... Arguments>
  Task<Result<typename Request::Response>> dispatch(Request request, Arguments... arguments) {
    if (!is_loaded_ &&
        !co_await load_signal_.wait_until(environment_.runtime.get_time() + kMaxLoadWait)) {
      co_return make_error(ErrorCode::kUnavailable, "log server node={} is starting",
                           environment_.context.node.name);
    }
    co_return co_await handle(std::move(request), std::move(arguments)...);
  }

  Task<> run() {
    co_await table_.load();
    is_loaded_ = true;
    load_signal_.notify_all();
    environment_.tasks.spawn(tail_archiver_.run());
    environment_.tasks.spawn(eraser_.run());
    co_await cleaner_.run();
  }

  Task<Status> scrub(DatabaseId database_id, ScrubPacer& pacer) {
    while (!is_loaded_) co_await load_signal_.wait();
    co_return co_await log_scrub_.run_pass(scrubber_.get_pass_number(), database_id, pacer);
  }

  Task<Result<std::vector<DatabaseId>>> handle(ListSkippedDatabasesRequest request) {
    co_return log_scrub_.list_skipped_databases(request);
  }

  [[nodiscard]] Result<ReplicaPtr> get_replica(DatabaseId database_id) const {
    if (ReplicaPtr replica = table_.find_member_replica(database_id)) return replica;
    return make_error(ErrorCode::kUnavailable, "node={} has no replica of database_id={}",
                      environment_.context.node.name, database_id);
  }

  [[nodiscard]] Result<std::shared_ptr<Leader>> get_leader(DatabaseId database_id) const {
    if (auto leader = table_.find_leader(database_id)) return leader;
    return make_error(ErrorCode::kNotLeader, "node={} does not lead database_id={}",
                      environment_.context.node.name, database_id);
  }

  [[nodiscard]] Status check_recipient(const LogMember& recipient) const {
    const NodeIdentity& node = environment_.context.node;
    if (!environment_.context.is_at(recipient.location)) {
      return make_error(ErrorCode::kUnavailable, "request for node={} worker_index={} reached {}",
                        recipient.location.node_name, recipient.location.worker_index, node.name);
    }
    if (recipient.disk_uuid == node.disk_uuid) return {};
    return make_error(ErrorCode::kFenced, "node={} has disk_uuid={} in place of disk_uuid={}",
                      node.name, node.disk_uuid, recipient.disk_uuid);
  }

  Task<Result<EmptyResponse>> handle(UpdateRoutesRequest request) {
    size_t route_count = 0;
    for (DatabaseRoute& route : request.routes) {
      table_.update_route(std::move(route));
      if (++route_count % kRoutesPerYield == 0) co_await yield_to_io(environment_.runtime);
    }
    for (const DatabaseId id : request.deleted_database_ids) {
      table_.delete_database(id);
      writer_connections_.remove_database(id);
      follower_order_.remove_database(id);
    }
    if (request.inventory) table_.apply_inventory(*request.inventory);
    co_return EmptyResponse{};
  }

  Task<Result<PingRequest::Response>> handle(PingRequest request) {
    const TimePoint now = environment_.runtime.get_time();
    const Duration lag = lag_meter_.measure_lag(environment_.journal, now);
    const bool is_healthy = environment_.journal.is_healthy() && !space_refusals_.is_refusing(now);
    co_return PingRequest::Response{.node_name = environment_.context.node.name,
                                    .incarnation = environment_.context.node.incarnation,
                                    .is_healthy = is_healthy,
                                    .logs = table_.collect_activities(),
                                    .recovering_log_count = request.counts_recovering_logs
                                                                ? table_.count_recovering_replicas()
                                                                : 0,
                                    .journal_lag_ms = static_cast<uint64_t>(lag / 1ms),
                                    .loop_utilization_percent = get_loop_utilization_percent()};
  }

  Task<Result<DatabaseRoute>> handle(GetRouteCopyRequest request) {
    CO_ASSIGN_OR_RETURN(const ReplicaPtr replica, get_replica(request.database_id));
    co_return replica->decode_full_route();
  }

  Task<Result<OpenWriterRequest::Response>> handle(OpenWriterRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->open_writer(request.replaced_epoch);
  }

  Task<Result<OpenWriterRequest::Response>> handle(OpenMarkedWriterRequest request,
                                                   RpcChannelPtr channel) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->open_writer(request.replaced_epoch, std::move(channel));
  }

  Task<Result<EmptyResponse>> handle(AnnounceMarkedWriterRequest request, RpcChannelPtr channel) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    CO_RETURN_IF_ERROR(
        co_await leader->announce_marked_writer(request.writer_epoch, std::move(channel)));
    co_return EmptyResponse{};
  }

  Task<Result<EmptyResponse>> handle(CloseMarkedWriterRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    CO_RETURN_IF_ERROR(co_await leader->close_marked_writer(request.writer_epoch));
    co_return EmptyResponse{};
  }

  [[nodiscard]] bool has_writer(DatabaseId database_id) const {
    const auto leader = table_.find_leader(database_id);
    return writer_connections_.has_open_connection(database_id) ||
           (leader && leader->has_silent_writer());
  }

  Task<Result<GetWriterStatusRequest::Response>> handle(GetWriterStatusRequest request) const {
    co_return GetWriterStatusRequest::Response{has_writer(request.database_id)};
  }

  Task<Result<uint64_t>> handle(CloseIdleLogRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    CO_RETURN_IF_ERROR(co_await leader->get_status());
    if (has_writer(request.database_id))
      co_return make_new_writer_error(request.database_id, request.commit_lsn);
    co_return co_await leader->close_idle_log(request.commit_lsn);
  }

  Task<Result<EmptyResponse>> handle(AnnounceWriterRequest request) {
    CO_RETURN_IF_ERROR(get_leader(request.database_id));
    co_return EmptyResponse{};
  }

  Task<Result<AnnounceFollowerRequest::Response>> handle(AnnounceFollowerRequest request) {
    CO_RETURN_IF_ERROR(get_leader(request.database_id));
    co_return AnnounceFollowerRequest::Response{
        follower_order_.record_follower(request, environment_.runtime.get_time())};
  }

  Task<Result<AnnounceComputeRequest::Response>> handle(AnnounceComputeRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    leader->record_writer_request(request.writer_epoch);
    CO_ASSIGN_OR_RETURN(const WalPosition position, co_await leader->get_wal_position());
    // The writer sends no other announcement while this one waits for a majority.
    leader->record_writer_request(request.writer_epoch);
    const WriterContacts& contacts = leader->get_writer_contacts();
    const TimePoint now = environment_.runtime.get_time();
    const ReplicaPtr replica = table_.find_member_replica(request.database_id);
    co_return AnnounceComputeRequest::Response{
        position.active_writer_epoch,
        writer_connections_.has_other_writer(request.database_id, now),
        writer_connections_.has_predecessor(request, now),
        replica && replica->find_route()->exceeds_size_limit,
        {writer_connections_.get_exited_server_id(request.database_id)},
        {contacts.has_standby(now)},
        {static_cast<uint64_t>(contacts.get_predecessor_silence(request.writer_epoch, now) / 1ms)}};
  }

  Task<Result<WatchWriterRequest::Response>> handle(WatchWriterRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    CO_ASSIGN_OR_RETURN(auto response, co_await leader->watch_vacancy());
    response.is_vacant &=
        !writer_connections_.has_other_writer(request.database_id, environment_.runtime.get_time());
    co_return response;
  }

  Task<Result<OpenWriterRequest::Response>> handle(TakeOverRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->open_writer(request.replaced_epoch, nullptr, /*needs_vacancy=*/true);
  }

  Task<Result<EmptyResponse>> handle(ShareCachedPagesRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return leader->share_cached_pages(std::move(request.list));
  }

  Task<Result<GetCachedPagesRequest::Response>> handle(GetCachedPagesRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return leader->get_cached_pages(request.known_id);
  }

  Task<Result<EmptyResponse>> handle(ReportHorizonRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    CO_RETURN_IF_ERROR(
        leader->get_standby_horizons().record_report(request, environment_.runtime.get_time()));
    co_return EmptyResponse{};
  }

  Task<Result<GetHorizonRequest::Response>> handle(GetHorizonRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return leader->get_standby_horizons().get_horizon(environment_.runtime.get_time());
  }

  Task<Result<AppendRequest::Response>> handle(AppendRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->append(std::move(request));
  }

  Task<Result<CompressibleAppendRequest::Response>> handle(CompressibleAppendRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    CompressedAppend compressed;
    if (const auto* frames = std::get_if<Buffer>(&request.entry)) {
      CO_ASSIGN_OR_RETURN(compressed, decompress_append(*frames));
      CO_ASSIGN_OR_RETURN(
          request.entry,
          decode<AppendEntry>(compressed.encoding, kMaxRequestElementCount, request.entry_version));
    }
    AppendRequest append{request.database_id, request.map_version,
                         std::get<AppendEntry>(std::move(request.entry))};
    CO_ASSIGN_OR_RETURN(auto response, co_await leader->append(std::move(append), std::nullopt,
                                                               std::move(compressed)));
    co_return CompressibleAppendRequest::Response{
        std::move(response),
        environment_.is_link_limited() || environment_.journal.is_disk_limited()};
  }

  Task<Result<AppendRequest::Response>> handle(AppendPartRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    AppendEntry entry{request.writer_epoch, request.sequence, std::move(request.chunk)};
    co_return co_await leader->append({request.database_id, request.map_version, std::move(entry)},
                                      request.part);
  }

  Task<Result<uint64_t>> handle(ReadBackArchiveRequest request) {
    CO_ASSIGN_OR_RETURN(const ReplicaPtr replica, get_replica(request.database_id));
    co_return co_await archive_verifier_.read_back_entries(replica, request);
  }

  Task<Result<ShardMap>> handle(ChangeMapRequest request) {
    // Only the controllers of one generation know each other's splits and merges.
    const uint64_t generation_base = get_generation_base(environment_.context.node.incarnation);
    if (request.controller_term < generation_base) {
      co_return make_error(ErrorCode::kFenced, "a recovery has replaced controller_term={} by {}",
                           request.controller_term, generation_base);
    }
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->change_map(std::move(request.change));
  }

  Task<Result<ListWriterActivityRequest::Response>> handle(ListWriterActivityRequest request) {
    const bool selects_all = request.database_id == DatabaseId::kNone;
    const auto ids = selects_all ? table_.get_database_ids() : std::vector{request.database_id};
    ListWriterActivityRequest::Response response;
    for (size_t index = 0; index < ids.size(); ++index) {
      if ((index + 1) % kRoutesPerYield == 0) co_await yield_to_io(environment_.runtime);
      const std::shared_ptr<Leader> leader = table_.find_leader(ids[index]);
      if (!leader) continue;
      WriterActivity activity = leader->get_writer_activity();
      if (selects_all && !activity.is_slowed()) continue;
      if (++response.writer_count <= ListWriterActivityRequest::kMaxListedCount) {
        response.writers.push_back(std::move(activity));
      }
    }
    co_return response;
  }

  Task<Result<LogStatus>> handle(GetLogStatusRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->get_status();
  }

  Task<Result<AwaitLogRequest::Response>> handle(AwaitLogRequest request, LogReader reader) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    CO_RETURN_IF_ERROR(co_await leader->wait_for_entry(request.first_index, kMaxLogWait));
    co_return co_await handle(
        ReadLogRequest{request.database_id, request.first_index, request.max_bytes},
        std::move(reader));
  }

  Task<Result<ComputeFiles>> handle(GetComputeFilesRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->get_compute_files();
  }

  Task<Result<EmptyResponse>> handle(SaveComputeFilesRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->save_compute_files(std::move(request));
  }

  Task<Result<WalPosition>> handle(GetWalPositionRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->get_wal_position();
  }

  Task<Result<EmptyResponse>> handle(ReleaseLogRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->release_entries(request);
  }

  Task<Result<uint64_t>> handle(SetFirstLogIndexRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->commit_first_index(request.first_index);
  }

  Task<Result<PrepareBranchRequest::Response>> handle(PrepareBranchRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->prepare_branch(request.lsn);
  }

  Task<Result<bool>> handle(AppendFindingRequest request) {
    CO_ASSIGN_OR_RETURN(const auto leader, get_leader(request.database_id));
    co_return co_await leader->append_finding(std::move(request.finding));
  }

  Task<Result<ReadLeaseRequest::Response>> handle(ReadLeaseRequest request) {
    ReadLeaseRequest::Response response{environment_.self};
    for (const DatabaseId id : request.database_ids) {
      response.replies.push_back(make_lease_reply(table_.find_member_replica(id).get()));
    }
    co_return response;
  }

  Task<Result<ReadFindingRequest::Response>> handle(ReadFindingRequest request) {
    CO_ASSIGN_OR_RETURN(const ReplicaPtr replica, get_replica(request.database_id));
    co_return co_await read_finding(replica, request.position);
  }

  Task<Result<ReadLogRequest::Response>> handle(ReadLogRequest request, LogReader reader) {
    CO_ASSIGN_OR_RETURN(const ReplicaPtr replica, get_replica(request.database_id));
    CO_RETURN_IF_ERROR(check_read_access(*replica->find_route(), *reader.channel));
    co_return co_await read_log(request, std::move(reader));
  }

  Task<Result<ReadLogRequest::Response>> read_log(ReadLogRequest request, LogReader reader) {
    CO_ASSIGN_OR_RETURN(const ReplicaPtr replica, get_replica(request.database_id));
    CO_ASSIGN_OR_RETURN(const auto reservation,
                        co_await reserve_large_reply(replica, request, std::move(reader)));
    if (request.skips_peers) co_return co_await read_own_entries(replica, request);
    co_return co_await hedged_reader_.read_entries(replica, request);
  }

  Task<Result<RecordCursors>> handle(ListRecordCursorsRequest request, LogReader reader) {
    CO_ASSIGN_OR_RETURN(auto entries,
                        co_await read_log(ReadLogRequest{request.database_id, request.index, 1},
                                          std::move(reader)));
    if (entries.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "index={} is not committed", request.index);
    }
    co_return co_await run_offloaded(
        environment_.runtime,
        std::bind_front(list_record_cursors, std::move(entries.front()), request.lsn));
  }

  Task<Result<EmptyResponse>> handle(CheckCandidateRequest request) {
    CO_ASSIGN_OR_RETURN(const ReplicaPtr replica, get_replica(request.database_id));
    if (replica->is_recovering()) {
      co_return make_error(ErrorCode::kUnavailable, "the replica of database_id={} is recovering",
                           request.database_id);
    }
    CO_RETURN_IF_ERROR(check_journal_capacity(environment_, /*has_entries=*/true));
    if (HistoryGuard* guard = environment_.context.history_guard) {
      CO_RETURN_IF_ERROR(co_await guard->save_position());
    }
    co_return EmptyResponse{};
  }

  Task<Result<FenceRequest::Response>> handle(FenceRequest request) {
    CO_RETURN_IF_ERROR(check_recipient(request.recipient));
    CO_RETURN_IF_ERROR(co_await table_.prepare_votes(request.items));
    FenceRequest::Response votes;
    for (const FenceRequest::Item& item : request.items) {
      votes.push_back(
          fence_replica(table_.find_member_replica(item.database_id).get(), item.epoch));
    }
    co_return votes;
  }

  Task<Result<ReplicateRequest::Response>> handle(ReplicateRequest request) {
    CO_RETURN_IF_ERROR(check_recipient(request.recipient));
    std::vector<ReplicaPtr> replicas;
    replicas.reserve(request.items.size());
    for (const ReplicateRequest::Item& item : request.items) {
      replicas.push_back(table_.find_member_replica(item.database_id));
    }
    auto replies =
        co_await accept_items(environment_, std::move(replicas), std::move(request.items));
    if (!replies && environment_.journal.is_disk_full()) {
      space_refusals_.record_refusal(environment_.runtime.get_time(),
                                     environment_.journal.is_healthy());
    }
    co_return replies;
  }

  Task<Result<EmptyResponse>> handle(RequestHandshakeRequest request) {
    for (const RequestHandshakeRequest::Item& item : request.items) {
      if (const auto leader = table_.find_leader(item.database_id)) {
        leader->handle_handshake_request(request.sender, item.instance_id);
      }
    }
    co_return EmptyResponse{};
  }

  Task<Result<FetchLogRequest::Response>> handle(FetchLogRequest request) {
    return read_log_for_candidate(table_.find_member_replica(request.database_id), request);
  }

  Task<Result<Buffer>> handle(FetchPayloadRequest request) {
    CO_ASSIGN_OR_RETURN(const ReplicaPtr replica, get_replica(request.database_id));
    co_return co_await read_payload_for_peer(replica, request.position);
  }

  Task<Result<GetLogTrafficRequest::Response>> handle(GetLogTrafficRequest /*request*/) {
    co_return GetLogTrafficRequest::Response{environment_.context.node.incarnation,
                                             static_cast<uint64_t>(replicated_bytes.Value()),
                                             static_cast<uint64_t>(streamed_bytes.Value()),
                                             static_cast<uint64_t>(archived_bytes.Value())};
  }

  LogEnvironment environment_;
  ReplicaTable table_;
  ArchiveVerifier archive_verifier_{environment_};
  JournalCleaner cleaner_;
  JournalEraser eraser_{environment_, table_, cleaner_};
  TailArchiver tail_archiver_{environment_, table_};
  WriterConnections writer_connections_;
  FollowerOrder follower_order_;
  JournalLagMeter lag_meter_;
  SpaceRefusalTracker space_refusals_;
  HedgedLogReader hedged_reader_;
  bool is_loaded_ = false;
  Signal load_signal_;
  LogScrub log_scrub_{environment_, table_};
  Scrubber scrubber_;
};

}  // namespace

std::unique_ptr<LogWorker> LogWorker::create(WorkerContext& context, LogOptions options) {
  return std::make_unique<LogWorkerImpl>(context, options);
}

}  // namespace pagestore
