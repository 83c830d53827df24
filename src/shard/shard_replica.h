#pragma once

#include <memory>

#include "metadata/worker_catalog.h"
#include "protocol/stream_messages.h"
#include "runtime/position_waiters.h"
#include "shard/demand_policy.h"
#include "shard/findings/finding_reporter.h"
#include "shard/findings/read_lease.h"
#include "shard/ingest/frame_queue.h"
#include "shard/ingest/progress_reporter.h"
#include "shard/ingest/source_selector.h"
#include "shard/ingest/tail_spool.h"
#include "shard/ingest_meter.h"
#include "shard/map_confirmer.h"
#include "shard/peers/cache_warmer.h"
#include "shard/replay_admission.h"
#include "shard/replica_phase.h"
#include "storage/repair/branch_host.h"

namespace pagestore {

class ShardReplica;

// The parts of a worker that its replicas use. They outlive the replicas.
struct ReplicaContext {
  const WorkerContext& worker;
  StorageEngine& engine;
  StreamChannels& channels;
  // Returns nullptr unless the worker has an open replica of the shard.
  absl::AnyInvocable<ShardReplica*(DatabaseId, ShardId) const> find_open_replica;
  IngestMeter& ingest_meter;
  TimeSlicer& ingest_slicer;
  LeaseRenewer& lease_renewer;
  TailSpool& spool;
  ReplayAdmission& replays;
  uint64_t max_unflushed_log_bytes = 0;  // As in StorageOptions.
};

// One replica of one shard: follows the log into a ShardStore, and knows which LSNs it may serve.
// Reads hold a reference, so it can outlive its placement; stop() ends its own activity.
//
// A split child whose parent is open on the same worker has no stream until that has reached its
// end. It then inherits the parent's versions and goes on from there.
class ShardReplica : private BranchHost, private ReadLease::Holder {
 public:
  ShardReplica(const ReplicaContext& context, std::shared_ptr<HostedDatabase> database,
               ShardId shard_id, ManifestPointer pointer);

  // Applies the database's current route: the role, the retention LSNs and the log's leader.
  void apply_route();
  // See CacheWarmer. A secondary does this by itself; a primary otherwise fills its caches on
  // demand.
  void start_warm_up();
  void stop();

  [[nodiscard]] bool is_subscribed_on(const RpcChannel& channel) const {
    return &channel == channel_.get();
  }
  // Stream events. batch is null if the frame has no pieces for this shard.
  void on_frame(const RpcChannel& channel, const StreamFrame& frame,
                const StreamFrame::Batch* batch);
  // frame has this shard in confirmed_shard_ids.
  void on_confirmation(const RpcChannel& channel, const StreamFrame& frame);
  void on_stream_end(const RpcChannel& channel, const Error& cause);
  // Ingests the committed frames that have arrived, until the store has reached lsn.
  void apply_queued_frames(Lsn lsn);
  // Ingests the queued frames that the read needs, and asks for prompt frames.
  void advance_for_read(const ReadTarget& target);

  // Returns true if the map is known through lsn and the store through replay_lsn <= lsn, or if the
  // shard can never own lsn. Only then does get_info().owns_lsn(lsn) decide between answering and
  // refusing.
  [[nodiscard]] bool can_decide(Lsn lsn, Lsn replay_lsn) const;
  // Returns kTimeout at deadline. A replica is not in service before its first catch-up has ended,
  // so it returns kUnavailable instead, unless the log ends below lsn.
  Task<Status> wait_until_decidable(Lsn lsn, Lsn replay_lsn, TimePoint deadline);

  [[nodiscard]] ReadLease& get_read_lease() { return read_lease_; }
  [[nodiscard]] bool has_valid_lease() const { return read_lease_.is_valid(); }
  // As in FindingReporter.
  [[nodiscard]] bool are_failures_final(std::optional<PageKey> key) {
    return !finding_reporter_ || finding_reporter_->are_failures_final(key);
  }

  [[nodiscard]] LogFinding make_pending_finding() {
    return finding_reporter_ ? finding_reporter_->make_pending_finding() : LogFinding();
  }

  // Valid until the caller next suspends.
  [[nodiscard]] const ShardInfo& get_info() const {
    return database_->get_map().get_shard(shard_id_);
  }
  [[nodiscard]] HostedDatabase& get_database() const { return *database_; }
  [[nodiscard]] std::shared_ptr<ShardStore> get_store() const { return store_; }
  [[nodiscard]] bool is_primary() const { return is_primary_; }
  [[nodiscard]] uint32_t get_promotion_count() const { return promotion_count_; }
  [[nodiscard]] bool is_starting_secondary() const {
    return !is_primary_ && !phase_.has_been_live() && !phase_.awaits_parent() && !has_reached_end();
  }
  [[nodiscard]] ShardStatus get_status() const;

  // Returns the time since the first call that saw the last mark_used and the present position.
  Duration measure_idle_duration();
  void mark_used() { is_used_ = true; }
  // Returns true if the replica's pointer and the log could restore all that it holds.
  [[nodiscard]] bool can_close() const;
  [[nodiscard]] bool is_caught_up() const { return is_live_ || has_reached_end(); }
  // See ReadTarget::is_hedge.
  [[nodiscard]] bool accepts_hedge(Lsn lsn) const;
  [[nodiscard]] bool is_prefetch_failing() const { return warmer_.is_prefetch_failing(); }

  void count_reads(size_t count) { read_count_ += count; }
  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }
  [[nodiscard]] uint64_t get_ingested_bytes() const { return ingested_bytes_; }
  [[nodiscard]] uint64_t get_publication_count() const { return publication_count_; }
  [[nodiscard]] bool is_in_first_catch_up() const;
  // Returns true during the first catch-up, if the log is known to have lsn.
  [[nodiscard]] bool is_recovering_to(Lsn lsn) const {
    return (is_in_first_catch_up() || lsn <= outage_lsn_) &&
           lsn <= map_confirmer_.get_confirmed_lsn();
  }

 private:
  struct LargeBatch {
    LogPosition from;
    LogPosition to;
    Buffer pieces;
  };
  enum class StreamState : uint8_t { kNone, kRequested, kOpen };

  Task<Status> apply_dependent_pieces(PageKey key, std::span<const Piece> pieces, Lsn lsn,
                                      ReadOptions options, Value& value) override;
  Task<Result<ManifestPointer>> load_pointer() override;
  Task<Result<ManifestPointer>> publish_pointer(ManifestPointer pointer) override;
  void on_rewind() override;
  void on_failures_changed() override;
  Task<Status> replay_log(uint64_t first_index, uint64_t last_index,
                          PieceConsumer consume) override;
  Task<Status> replay_ancestor_log(DatabaseId ancestor_id, uint64_t first_index,
                                   uint64_t last_index, PieceConsumer consume) override;
  Task<Result<InheritedLog>> find_inherited_log(Lsn start_lsn, Lsn last_lsn) override;
  [[nodiscard]] bool is_branch() const override {
    return database_->get_route().parent_id != DatabaseId::kNone;
  }
  Task<Result<storage::Quarantine>> read_findings(uint64_t first_index,
                                                  uint64_t last_index) override;
  Task<Result<Buffer>> read_peer_copy(ObjectPart part) override;
  Task<Result<SavedManifest>> load_saved_manifest() override;

  [[nodiscard]] uint64_t get_ingested_index() const override {
    return store_->get_position().index;
  }
  void apply_finding(const LogFinding& finding, bool is_committed) override {
    get_finding_reporter().apply_finding(finding, get_info().end_lsn, is_committed);
  }

  void open_store(ManifestPointer pointer);
  FindingReporter& get_finding_reporter();
  [[nodiscard]] bool is_primary_in_route() const;
  void configure_store();
  [[nodiscard]] bool has_replayed(Lsn lsn) const;
  [[nodiscard]] bool has_reached_end() const;
  [[nodiscard]] bool is_serving() const {
    return is_primary_ && get_info().state != ShardState::kStaged;
  }
  [[nodiscard]] bool must_pause_stream() const;
  [[nodiscard]] double get_reported_pressure() const;
  [[nodiscard]] ProgressReporter::ReplicaState get_progress_state() const;
  void send_progress(StreamProgress report);
  void restart_stream();
  // Returns a suffix for the error of a read that has waited for the log, or an empty string.
  [[nodiscard]] std::string describe_stream_failure() const;
  void wake_readers();
  Task<> follow_log();
  // Returns the parent's replica on this worker, unless it is behind this replica.
  [[nodiscard]] ShardReplica* find_local_parent() const;
  Task<> wait_for_parent();
  // parent has reached its end. It is null if this replica starts from its own pointer.
  void start_from_parent(const ShardReplica* parent);
  // Starts the waiting children. is_stream_continued tells that the log server has started theirs.
  void finish_shard(bool is_stream_continued);
  LogPosition apply_spooled_frame(const TailSpool::Frame& frame);
  void spool_frame(const StreamFrame& frame, const StreamFrame::Batch* batch);
  [[nodiscard]] TailSpool::Key get_spool_key() const { return {database_->get_id(), shard_id_}; }
  Task<> wait_for_primary_flush();
  Task<> skip_to_primary(Address address);
  // Returns false if the store stays as it is.
  bool skip_to_pointer(ManifestPointer pointer);
  Task<> subscribe();
  Task<> request_stream(SubscribeRequest request);
  Task<> switch_to_preferred_source();
  void close_stream(bool is_temporary);
  void apply_frame(const StreamFrame& frame, const StreamFrame::Batch* batch);
  void apply_next_frame();
  void schedule_queued_frames();
  Task<> apply_frames_between_polls();
  void reject_frame(const Error& error);
  Status ingest(const StreamFrame& frame, const StreamFrame::Batch* batch);
  Task<> ingest_large_batch();
  [[nodiscard]] CacheWarmer::ReplicaState get_warmer_state() const;

  const ReplicaContext& context_;
  const std::shared_ptr<HostedDatabase> database_;
  const ShardId shard_id_;
  const HashRange range_;  // The map can lose the shard while its last reads run.
  const bool skips_position_check_;
  const bool skips_replay_wait_;
  const bool ingests_before_commit_;
  ReplicaPhase phase_;
  bool is_primary_ = false;
  bool is_stopped_ = false;
  bool is_live_ = false;
  bool is_used_ = true;
  bool has_replayed_spool_ = false;
  bool has_asked_primary_ = false;
  bool is_referred_ = false;              // By the last subscription, so the next needs no delay.
  bool continues_parent_stream_ = false;  // For the next SubscribeRequest.
  bool is_log_released_ = false;  // The log no longer has the entry after the store's position.
  StreamState stream_state_ = StreamState::kNone;
  uint32_t promotion_count_ = 0;
  uint64_t stream_epoch_ = 0;              // Of the route when the stream was requested.
  std::unique_ptr<Error> stream_failure_;  // Null if the position has advanced since.
  Address source_address_;
  RpcChannelPtr channel_;  // To source_address_.
  size_t waiting_read_count_ = 0;
  Lsn outage_lsn_;  // The highest of the reads that the first catch-up has made fail.
  DemandPolicy demand_policy_;
  FrameQueue frames_;
  uint64_t read_count_ = 0;
  uint64_t ingested_bytes_ = 0;
  uint64_t last_live_bytes_ = 0;  // ingested_bytes_ after the last live frame.
  uint64_t publication_count_ = 0;
  uint64_t idle_index_ = 0;  // The position at idle_start_time_.
  TimePoint idle_start_time_;
  uint64_t announced_map_version_ = 0;
  PositionWaiters<Lsn> waiters_;
  MapConfirmer map_confirmer_;
  SourceSelector sources_{context_.worker.runtime, context_.channels, *database_, [this] {
                            return SourceSelector::StreamState{store_->get_position().index,
                                                               is_live_, waiting_read_count_ > 0};
                          }};
  std::shared_ptr<ReplayAdmission::Replay> replay_;  // While a first catch-up waits or runs.
  Signal stream_signal_;
  std::shared_ptr<ShardStore> store_;
  std::unique_ptr<FindingReporter> finding_reporter_;  // Null until its first use.
  std::unique_ptr<LargeBatch> large_batch_;  // follow_log ingests it while the stream is closed.
  ReadLease read_lease_{context_.worker, context_.lease_renewer, *database_, shard_id_, *this};
  TaskGroup stream_task_;
  TaskGroup skip_task_;
  TaskGroup ingest_task_;
  CacheWarmer warmer_{context_.worker, *database_, shard_id_,
                      [this] { return get_warmer_state(); }};
  ProgressReporter reporter_{context_.worker.runtime, [this] { return get_progress_state(); },
                             [this](StreamProgress report) { send_progress(report); }};
};

// Returns true if the shard has work or a role that needs an open replica even while it is idle.
[[nodiscard]] bool must_stay_open(const DatabaseRoute& route, ShardId shard_id,
                                  const ManifestPointer& pointer);

// Returns the pointer of shard. Only a shard without a parent can start without a stored one.
Result<ManifestPointer> find_start_pointer(const std::vector<ShardPointer>& pointers,
                                           const ShardInfo& shard);

}  // namespace pagestore
