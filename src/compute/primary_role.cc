#include "base/log.h"
#include "compute/cached_page_lists.h"
#include "compute/horizon_slot.h"
#include "compute/index_maps.h"
#include "compute/mismatch_report.h"
#include "compute/postgres_command.h"
#include "compute/role.h"
#include "compute/server_lock.h"
#include "compute/standby.h"
#include "compute/startup/listener_check.h"
#include "compute/startup/move_in.h"
#include "compute/unlogged_relations.h"
#include "compute/wal/wal_appender.h"
#include "compute/warm_pages.h"
#include "compute/writer_lease.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/state/saved_stop.h"
#include "runtime/concurrency.h"
#include "wal_server/timelines.h"

namespace pagestore::compute {
namespace {

constexpr size_t kRepairChunkSize = 512 * kKiB;
constexpr Duration kPredecessorPollInterval = 5ms;
constexpr Duration kCacheListingInterval = 2s;
constexpr Duration kExitReportTimeout = 2s;

class PrimaryRole final : public Role {
 public:
  PrimaryRole(const ComputeContext& context, InstanceHistory& history, FailureHandler on_failure)
      : context_(context),
        history_(history),
        writer_epoch_(history.writer_epoch),
        on_failure_(std::move(on_failure)) {}

  Task<Result<postgres::WalCursor>> attach_to_log(const CacheFiles& cache_files) override {
    Database& database = context_.database;
    CO_ASSIGN_OR_RETURN(const WalPosition position, co_await open_writer(cache_files));
    writer_epoch_ = writer_->get_epoch();
    appended_lsn_ = writer_->get_initial_cursor().end_lsn;
    CO_ASSIGN_OR_RETURN(ComputeFiles files, co_await database.get_compute_files());
    const MoveIn move_in = get_move_in(context_, files, position, writer_->get_initial_cursor());
    std::optional<Lsn> source_lsn;
    if (move_in == MoveIn::kPending) {
      CO_RETURN_IF_ERROR(co_await check_source_directory(context_, writer_->get_initial_cursor()));
      if (!context_.options.replaces_other_writer)
        source_lsn = writer_->get_initial_cursor().last_record_lsn;
    } else {
      source_lsn = find_source_checkpoint(files.files, position.active_writer_epoch);
      if (source_lsn) CO_RETURN_IF_ERROR(co_await check_source_is_unchanged(context_, *source_lsn));
    }
    const bool has_source = move_in != MoveIn::kNone;
    CO_ASSIGN_OR_RETURN(previous_server_, ServerRecord::find_in_files(files));
    saved_files_.emplace(context_.runtime, database, writer_epoch_,
                         writer_->get_initial_cursor().segment_size, std::move(files));
    CO_RETURN_IF_ERROR(co_await saved_files_->adopt_slots(writer_->get_initial_cursor()));
    if (has_source) CO_RETURN_IF_ERROR(co_await saved_files_->save_statistics(nullptr));
    if (source_lsn) CO_RETURN_IF_ERROR(co_await saved_files_->save_source_checkpoint(source_lsn));
    // Only an append shows the predecessor that it has been replaced, so one precedes the restore.
    CO_RETURN_IF_ERROR(write_first_record(writer_->get_initial_cursor(), has_source));
    const bool switches_timeline =
        startup_wal_.get_cursor().timeline != writer_->get_initial_cursor().timeline;
    if (switches_timeline) {  // That voids the mark of a saved stop, so the same append renews it.
      CO_ASSIGN_OR_RETURN(postgres::Checkpoint checkpoint, co_await read_last_checkpoint());
      checkpoint.timeline = startup_wal_.get_cursor().timeline;
      if (has_saved_stop_)
        postgres::append_marked_checkpoint(startup_wal_, checkpoint, backup_start_lsn_);
    }
    CO_RETURN_IF_ERROR(co_await saved_files_->adopt_stock_clients(switches_timeline));
    const TimePoint send_time = context_.runtime.get_time();
    CO_RETURN_IF_ERROR(co_await append_startup_wal());
    lease_.emplace(context_.runtime, database, writer_epoch_, send_time, on_failure_);
    if (!switches_timeline) CO_RETURN_IF_ERROR(co_await read_last_checkpoint());
    // Until the switch is in the log, a successor must repeat it.
    CO_RETURN_IF_ERROR(co_await saved_files_->remove_source_marks());
    CO_ASSIGN_OR_RETURN(const StartupChanges changes,
                        co_await context_.host.read_startup_changes(appended_lsn_));
    for (const postgres::PageRepair& repair : changes.page_repairs) {
      append_page_repair(startup_wal_, repair);
      if (startup_wal_.get_chunk_size() >= kRepairChunkSize)
        CO_RETURN_IF_ERROR(co_await append_startup_wal());
    }
    append_timestamp_pages(startup_wal_, changes.prepared_ids);
    for (const DirectoryId& directory : changes.orphaned_directories)
      postgres::append_directory_drop(startup_wal_, directory);
    for (const ForkId& fork_id : changes.missing_init_forks)
      postgres::append_fork_creation(startup_wal_, fork_id);
    append_aborts(startup_wal_, changes.skipped_ids, changes.last_end_time);
    for (const AbortedRelation& relation : changes.aborted_relations) {
      append_relation_drop(startup_wal_, relation, changes.last_end_time);
      if (startup_wal_.get_chunk_size() >= kRepairChunkSize)
        CO_RETURN_IF_ERROR(co_await append_startup_wal());
    }
    // PostgreSQL rewrites the page at which it continues. In a new segment, that page is known.
    startup_wal_.append_segment_switch();
    CO_RETURN_IF_ERROR(co_await append_startup_wal());
    co_return writer_->get_initial_cursor();
  }

  // A shutdown checkpoint continues the log on the same timeline, so PostgreSQL needs no recovery.
  Task<Result<StartupState>> restore_state(const postgres::DataDirectoryWriter& writer) override {
    // A restore puts its checkpoint into the segment after that of the point.
    const postgres::RestorePoint point{
        .lsn = appended_lsn_ - 1,
        .new_timeline = startup_wal_.get_cursor().timeline,
        .unix_time = std::time(nullptr),
        .replaces_source = !wal_server::is_copy(context_.database.get_route())};
    CO_ASSIGN_OR_RETURN(StartupState state,
                        co_await context_.host.restore_state(writer, appended_lsn_, point));
    CO_ASSIGN_OR_RETURN(const postgres::ControlFile control,
                        postgres::parse_control_file(state.control_file));
    // PostgreSQL logs no change of full_page_writes at its start. A replica's backups rely on this.
    postgres::Checkpoint checkpoint = control.checkpoint;
    if (!has_fixed_page_images(context_.options))
      checkpoint.has_full_page_writes = saved_files_->may_have_stock_clients() ? 1 : 0;
    Bytes main_data;
    append_fixed(main_data, checkpoint);
    startup_wal_.append_record({.resource_manager = postgres::kXlogId,
                                .info = postgres::kXlogShutdownCheckpoint,
                                .main_data = main_data});
    CHECK(startup_wal_.get_cursor().last_record_lsn == control.checkpoint_lsn);
    CO_ASSIGN_OR_RETURN(const Buffer chunk, co_await append_startup_wal());
    appender_.emplace(context_.runtime, context_.database, *writer_, *saved_files_,
                      startup_wal_.get_cursor(), chunk, on_failure_);
    startup_checkpoint_ = control.checkpoint;
    state.has_saved_stop = has_saved_stop_;
    co_return state;
  }

  [[nodiscard]] ServerWal& get_wal() override { return *appender_; }
  [[nodiscard]] SavedFiles* find_saved_files() override { return &*saved_files_; }

  void prepare_directory(MountedDirectory& directory, const StartupState& state) override {
    directory.set_open_filter(std::bind_front(&HorizonSlot::filter_open, &horizon_slot_));
    if (!warm_pages_) return;
    warm_pages_->start_serving(state);
    directory.get_cache().set_warm_pages(*warm_pages_);
  }

  Task<Result<std::vector<std::string>>> prepare_server() override {
    // The previous record stays until then, so a successor of this compute waits for that server.
    if (co_await wait_for_predecessor()) {
      const ServerRecord record =
          make_local_record(context_.runtime.get_random() | 1, select_lease());
      CO_ASSIGN_OR_RETURN(server_lock_, acquire_server_lock(record));
      server_ = record;
      const Status status = co_await saved_files_->save_server_record(record);
      // The report of its exit would displace that of the server which the log's record describes.
      if (!status && status.error().code == ErrorCode::kFenced) server_.reset();
      CO_RETURN_IF_ERROR(status);
      saved_lease_ = record.lease;
      co_await horizon_slot_.read_first_horizon();
    }
    co_return std::vector<std::string>();
  }

  [[nodiscard]] const Descriptor* find_server_lock() const override {
    CHECK(server_lock_.is_open());
    return &server_lock_;
  }

  Task<Status> record_readiness() override {
    CO_RETURN_IF_ERROR(co_await saved_files_->save_statistics(nullptr));
    if (!find_source_checkpoint(saved_files_->get_files(), 0)) co_return {};
    co_return co_await saved_files_->save_source_checkpoint(std::nullopt);
  }

  Task<> serve_standbys(MountedDirectory& directory) override {
    Scheduler& scheduler = context_.runtime;
    TaskGroup tasks;
    tasks.spawn(horizon_slot_.follow_horizon(directory));
    while (true) {
      while (!lease_->has_standby()) co_await sleep_for(scheduler, kWriterAnnouncementInterval);
      co_await share_cached_pages(scheduler, context_.database, directory.get_tree(),
                                  context_.runtime.get_random());
      co_await sleep_for(scheduler, kCacheListingInterval);
    }
  }

  Task<Status> report_mismatches(MountedDirectory& directory) override {
    return append_mismatched_pages(context_, directory.get_cache(), directory.get_tree(), *writer_);
  }

  Task<Status> save_stop(MountedDirectory* directory) override {
    std::optional<postgres::Checkpoint> checkpoint = startup_checkpoint_;
    std::vector<RelationId> relations;
    if (directory != nullptr) {
      // The end of the log does not suffice: a crash can follow changes that have written no WAL.
      const auto control = postgres::parse_control_file(co_await directory->read_control_file());
      if (!control || !control->is_shut_down) co_return {};
      checkpoint = control->checkpoint;
      if (const Status saved = co_await saved_files_->save_statistics(&directory->get_tree());
          !saved)
        log_warning("statistics_not_saved", {{"error", saved.error()}});
      if (const Status saved = co_await append_index_maps(*directory, context_.database, *writer_);
          !saved)
        log_warning("index_maps_not_saved", {{"error", saved.error()}});
      CO_ASSIGN_OR_RETURN(relations, co_await list_unlogged_relations(*directory));
    }
    if (!checkpoint || (relations.empty() && !has_saved_stop_)) co_return {};
    CO_ASSIGN_OR_RETURN(const LogStatus log, co_await context_.database.get_log_status());
    postgres::WalCursor log_end = log.cursor;
    if (directory != nullptr) {
      CO_ASSIGN_OR_RETURN(log_end, co_await append_unlogged_relations(
                                       *directory, std::move(relations), *writer_, log_end,
                                       context_.client.get_cluster_version()));
    }
    postgres::WalWriter wal(log_end);
    postgres::append_marked_checkpoint(wal, *checkpoint, backup_start_lsn_);
    CO_RETURN_IF_ERROR(co_await writer_->append(WalChunk{log_end.end_lsn, wal.take_chunk()}));
    co_return {};
  }

  Task<> report_server_exit() override {
    server_lock_ = Descriptor(-1);
    // A process of the server can outlive a watchdog that was killed.
    if (!server_ || !acquire_server_lock(*server_)) co_return;
    std::optional<Status> status;
    Signal finished(context_.runtime);
    TaskGroup tasks;
    tasks.spawn(store_result(send_exit_report(), status, finished));
    if (!status) co_await finished.wait_until(context_.runtime.get_time() + kExitReportTimeout);
    if (!status || !*status) {
      log_warning("server_exit_not_reported",
                  {{"effect", "a successor on another machine waits for --store-timeout"}});
    }
  }

  [[nodiscard]] TimePoint get_confirmation_time() const override {
    return std::max(lease_->get_confirmation_time(), appender_->get_confirmation_time());
  }

  [[nodiscard]] std::optional<Duration> find_lease() const override { return server_->lease; }
  [[nodiscard]] bool has_standby() const override { return lease_->has_standby(); }
  [[nodiscard]] bool exceeds_size_limit() const override { return lease_->exceeds_size_limit(); }

  Task<Status> check_server(MountedDirectory& directory) override {
    // The watchdog gets a shorter lease before this call, and the log only afterwards.
    if (std::exchange(saved_lease_, server_->lease) != server_->lease) tasks_.spawn(save_lease());
    server_->lease = std::min(server_->lease, select_lease());
    if (port_marker_.is_open()) co_return {};
    if (const std::optional<uint16_t> port = co_await directory.find_server_port()) {
      port_marker_ = mark_port(context_.database.get_route().database_id,
                               startup_wal_.get_cursor().system_identifier, *port);
    }
    co_return {};
  }

 private:
  // Sets writer_, and returns the position of the log before that.
  Task<Result<WalPosition>> open_writer(const CacheFiles& cache_files) {
    Database& database = context_.database;
    if (context_.options.is_standby) {
      warm_pages_.emplace(context_.runtime, database, cache_files.pages,
                          context_.options.cache_mib * kMiB);
      CO_ASSIGN_OR_RETURN(Takeover takeover, co_await wait_for_takeover(context_, [this] {
                            if (!std::exchange(history_.has_served, true))
                              context_.host.report_standby(context_.options);
                          }));
      warm_pages_->stop_fetches();
      writer_ = std::move(takeover.writer);
      co_return takeover.position;
    }
    CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
    Fencing fencing =
        context_.options.replaces_other_writer ? Fencing::kAnyWriter : Fencing::kCompute;
    if (history_.is_woken) fencing = Fencing::kNone;
    CO_ASSIGN_OR_RETURN(
        writer_,
        co_await (writer_epoch_ == 0 ? open_first_writer(context_.runtime, database, fencing)
                                     : reopen_writer(context_.runtime, database, writer_epoch_)));
    co_return position;
  }

  [[nodiscard]] Duration select_lease() const {
    const ComputeOptions& options = context_.options;
    const bool has_standby = options.is_standby || lease_->has_standby();
    return std::min(
        options.store_timeout,
        options.writer_lease.value_or(has_standby ? kDefaultWriterLease : Duration::max()));
  }

  Task<> save_lease() {
    const Status status = co_await saved_files_->save_server_record(server_);
    if (!status) co_return on_failure_(status.error());
    log_info("writer_lease_shortened", {{"lease_ms", server_->lease / 1ms}});
  }

  // Also sets has_saved_stop_ and backup_start_lsn_.
  Task<Result<postgres::Checkpoint>> read_last_checkpoint() {
    CO_ASSIGN_OR_RETURN(const auto control, co_await context_.host.read_control(appended_lsn_));
    has_saved_stop_ = postgres::has_saved_stop(control);
    backup_start_lsn_ = control.backup_start_lsn;
    co_return control.checkpoint;
  }

  [[nodiscard]] std::optional<std::string_view> find_proof_of_exit(Duration elapsed) const {
    if (has_exited_locally(*previous_server_)) return "local_exit";
    if (lease_->get_exited_server_id() == previous_server_->server_id) return "reported_exit";
    if (elapsed >= previous_server_->get_max_stale_duration()) return "timeout";
    return std::nullopt;
  }

  // Returns true when no earlier server answers any more. Returns false if this compute must stop.
  Task<bool> wait_for_predecessor() {
    Scheduler& scheduler = context_.runtime;
    const TimePoint start_time = scheduler.get_time();
    for (bool is_logged = false; !context_.host.should_stop() && !lease_->is_fenced();
         co_await sleep_for(scheduler, kPredecessorPollInterval)) {
      const Duration elapsed = scheduler.get_time() - lease_->get_fencing_time();
      if (const auto proof = previous_server_ ? find_proof_of_exit(elapsed) : std::nullopt) {
        log_info("predecessor_ended", {{"proof", *proof}});
        previous_server_.reset();
      }
      if (!previous_server_) {
        lease_->record_end_of_predecessor();
        co_return true;
      }
      if (scheduler.get_time() - start_time > 1s && !std::exchange(is_logged, true)) {
        log_info("waiting_for_predecessor",
                 {{"remaining_ms", (previous_server_->get_max_stale_duration() - elapsed) / 1ms}});
      }
    }
    co_return false;
  }

  // A fenced compute cannot change the log, so the leader passes its report on from memory.
  Task<Status> send_exit_report() {
    if (!lease_->is_fenced() && co_await saved_files_->save_server_record(std::nullopt))
      co_return {};
    CO_RETURN_IF_ERROR(
        co_await context_.database.announce_compute(writer_epoch_, server_->server_id));
    co_return {};
  }

  // A copy leaves the timeline of its origin before any other record of its own. So does a
  // database with a source, which can send later WAL of that timeline to its standbys and archives,
  // also after a shutdown.
  Status write_first_record(const postgres::WalCursor& cursor, bool has_source) {
    const DatabaseRoute& route = context_.database.get_route();
    uint32_t timeline = cursor.timeline;
    if (has_source || wal_server::is_copy(route)) {
      ASSIGN_OR_RETURN(timeline, select_own_timeline(context_.options.cluster_uuid,
                                                     route.database_id, timeline));
    }
    if (timeline != cursor.timeline) {
      log_info("timeline_started", {{"timeline", timeline}, {"lsn", cursor.end_lsn}});
      startup_wal_ = wal_server::write_timeline_switch(cursor, timeline);
    } else {
      startup_wal_ = postgres::WalWriter(cursor);
      if (const auto record = saved_files_->find_incomplete_record();
          record && record->previous_end_lsn == cursor.end_lsn) {
        RETURN_IF_ERROR(startup_wal_.append_aborted_record(
            record->segment_end_lsn, record->missing_size, std::time(nullptr)));
      }
      startup_wal_.append_record({.resource_manager = postgres::kXlogId, .info = kXlogNoOperation});
    }
    return {};
  }

  // Returns the appended chunk.
  Task<Result<Buffer>> append_startup_wal() {
    const Buffer chunk = startup_wal_.take_chunk();
    const Lsn start_lsn = std::exchange(appended_lsn_, startup_wal_.get_cursor().end_lsn);
    CO_RETURN_IF_ERROR(co_await writer_->append(WalChunk{start_lsn, chunk}));
    co_return chunk;
  }

  const ComputeContext& context_;
  InstanceHistory& history_;
  uint64_t& writer_epoch_;
  const FailureHandler on_failure_;
  std::optional<WarmPages> warm_pages_;
  std::unique_ptr<Writer> writer_;
  postgres::WalWriter startup_wal_;
  Lsn appended_lsn_;
  Lsn backup_start_lsn_;
  bool has_saved_stop_ = false;                             // Before this start.
  std::optional<postgres::Checkpoint> startup_checkpoint_;  // Once it is in the log.
  std::optional<ServerRecord> previous_server_;
  std::optional<ServerRecord> server_;
  Duration saved_lease_{};
  Descriptor server_lock_{-1};
  std::optional<WriterLease> lease_;
  std::optional<SavedFiles> saved_files_;
  std::optional<WalAppender> appender_;
  Descriptor port_marker_{-1};
  HorizonSlot horizon_slot_{context_};
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Role> make_primary_role(const ComputeContext& context, InstanceHistory& history,
                                        FailureHandler on_failure) {
  return std::make_unique<PrimaryRole>(context, history, std::move(on_failure));
}

}  // namespace pagestore::compute
