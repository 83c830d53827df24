#include "shard/shard_replica.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/log.h"
#include "base/metrics.h"
#include "base/test_hook.h"
#include "protocol/progress_relay_messages.h"
#include "shard/peers/repair_sources.h"
#include "shard/serving/fsm_replay.h"
#include "sharding/partition_name.h"
#include "storage/format/manifest.h"

namespace pagestore {
namespace {

constexpr Duration kSubscribeTimeout = 2s;
// For a reply that is queued behind a large frame. SourceSelector ends the wait if that stalls.
constexpr Duration kQueuedSubscribeTimeout = 60s;
// A new secondary waits this long for its primary's flush, and then replays the log meanwhile.
constexpr Duration kPrimaryFlushWait = 3s;
// The same if it lacks over a quarter of max_unflushed_log_bytes. That replay would end after the
// flush, and compete with it and with the replays for which reads wait.
constexpr Duration kLongTailFlushWait = 10s;
constexpr Duration kPrimaryProbeInterval = 500ms;  // During that longer wait.
constexpr Duration kPrimaryProbeTimeout = 1s;
constexpr Duration kPrimaryFlushTimeout = 60s;
constexpr Duration kPollInterval = 5ms;
// A replica that needs more than this to become live again is behind because of a fault. Its
// pressure is then limited, which leaves the writer about 3/4 of its rate.
constexpr uint64_t kMaxShortCatchUpBytes = 32 * kMiB;
constexpr double kMaxCatchUpPressure = 0.3;
constexpr double kMaxStandbyPressure = 0.5;
// Beyond either, committed frames are ingested at once, so that the channel's flow control applies.
constexpr size_t kMaxQueuedFrameCount = 48;
constexpr size_t kMaxQueuedBatchBytes = 128 * kKiB;
// After a pause the queued frames are marked as live, so only the LSN of a read shows the lag.
constexpr uint64_t kMaxHedgeLagBytes = 16 * kMiB;

Counter& rejected_frame_counter = get_counter(
    "shard_rejected_frames_total", "Stream frames with a wrong position, range or checksum");
Counter& early_frame_counter =
    get_counter("shard_early_frames_total", "Frames received before their commit");
const CounterFamily kChildStarts("shard_child_starts_total",
                                 "Split children that have waited for their parent's replica",
                                 {{"source", {"parent", "manifest"}}});

}  // namespace

ShardReplica::ShardReplica(const ReplicaContext& context, std::shared_ptr<HostedDatabase> database,
                           ShardId shard_id, ManifestPointer pointer)
    : context_(context),
      database_(std::move(database)),
      shard_id_(shard_id),
      range_(get_info().range),
      skips_position_check_(is_test_hook_active("defect.shard.skip_position_check")),
      skips_replay_wait_(is_test_hook_active("defect.shard.skip_replay_wait")),
      ingests_before_commit_(is_test_hook_active("defect.shard.ingest_before_commit")),
      phase_(!database_->get_map().is_merged(get_info()) &&
             context.find_open_replica(database_->get_id(), get_info().parent_id) != nullptr),
      waiters_(context.worker.runtime),
      map_confirmer_(context.worker.runtime, database_->get_client()),
      stream_signal_(context.worker.runtime) {
  open_store(std::move(pointer));
  read_lease_.start_renewals();
  stream_task_.spawn(follow_log());
}

void ShardReplica::open_store(ManifestPointer pointer) {
  if (store_) store_->set_primary(false);
  const ShardIdentity identity{database_->get_id(), shard_id_, get_info().range,
                               database_->get_map().stripe_size_pages};
  const std::shared_ptr<ShardStore> previous_store =
      std::exchange(store_, context_.engine.open_store(identity, std::move(pointer), *this));
  if (previous_store) store_->add_failures(previous_store->list_failures());
  configure_store();
}

FindingReporter& ShardReplica::get_finding_reporter() {
  if (!finding_reporter_) {
    finding_reporter_ =
        std::make_unique<FindingReporter>(context_.worker.runtime, *database_, range_, store_);
  }
  return *finding_reporter_;
}

bool ShardReplica::is_primary_in_route() const {
  const ShardPlacement* placement = database_->get_route().find_placement(shard_id_);
  return placement != nullptr && !placement->replicas.empty() &&
         context_.worker.is_at(placement->replicas.front());
}

void ShardReplica::configure_store() {
  const DatabaseRoute& route = database_->get_route();
  is_primary_ = is_primary_in_route();
  store_->set_primary(is_primary_ && !phase_.awaits_parent());
  store_->set_retention(route.retention_lsn, route.retention_target_lsn);
}

void ShardReplica::start_warm_up() {
  if (!is_stopped_) warmer_.start();
}

void ShardReplica::apply_route() {
  const bool was_primary = is_primary_;
  configure_store();
  const bool is_promoted = is_primary_ && !was_primary;
  promotion_count_ += is_promoted;
  if (is_primary_ != was_primary) start_warm_up();
  // A promoted replica no longer waits for the former primary.
  if ((database_->get_route().log.epoch != stream_epoch_ || (is_promoted && !channel_)) &&
      stream_task_.get_task_count() > 0) {
    restart_stream();
  }
  wake_readers();
}

void ShardReplica::restart_stream() {
  if (is_stopped_) return;
  stream_task_.cancel_all();
  close_stream(/*is_temporary=*/false);
  stream_task_.spawn(follow_log());
}

// The spool may hold the piece that has caused a failure.
void ShardReplica::on_failures_changed() {
  context_.spool.discard_shard(get_spool_key());
  get_finding_reporter().on_failures_changed();
}

void ShardReplica::on_rewind() {
  context_.spool.discard_shard(get_spool_key());
  phase_.record_rewind();
  restart_stream();
  waiters_.notify_through(kMaxLsn);
}

void ShardReplica::stop() {
  is_stopped_ = true;
  stream_task_.cancel_all();
  skip_task_.cancel_all();
  context_.spool.release_shard(get_spool_key());
  read_lease_.stop_renewals();
  warmer_.stop();
  reporter_.stop();
  close_stream(/*is_temporary=*/false);
  is_primary_ = false;
  store_->set_primary(false);
  waiters_.notify_through(kMaxLsn);
  map_confirmer_.notify_through(kMaxLsn);
}

bool ShardReplica::has_reached_end() const {
  const ShardInfo& info = get_info();
  return (info.state == ShardState::kAborted || store_->get_position().lsn >= info.end_lsn) &&
         store_->get_pointer().map_version <= database_->get_map().version;
}

// Frames bring the map up to their position; a manifest names the version that belongs to its own.
bool ShardReplica::has_replayed(Lsn lsn) const {
  return store_->get_position().lsn >= lsn &&
         store_->get_pointer().map_version <= database_->get_map().version;
}

bool ShardReplica::can_decide(Lsn lsn, Lsn replay_lsn) const {
  const ShardInfo& info = get_info();
  if (info.state != ShardState::kStaged && !info.owns_lsn(lsn)) return true;
  return is_defect_enabled(skips_replay_wait_) || has_replayed(lsn) ||
         (has_replayed(replay_lsn) && map_confirmer_.get_confirmed_lsn() >= lsn);
}

bool ShardReplica::accepts_hedge(Lsn lsn) const {
  const bool is_far_behind =
      !has_reached_end() && lsn > store_->get_position().lsn + kMaxHedgeLagBytes;
  return is_caught_up() && !is_far_behind && !warmer_.is_warming_up() && has_valid_lease();
}

bool ShardReplica::is_in_first_catch_up() const {
  if (!phase_.awaits_parent()) return !phase_.has_been_live() && stream_epoch_ != 0;
  const ShardReplica* parent = find_local_parent();
  return parent != nullptr && parent->is_in_first_catch_up();
}

void ShardReplica::wake_readers() {
  const uint64_t map_version = database_->get_map().version;
  const bool has_new_map = std::exchange(announced_map_version_, map_version) != map_version;
  const Lsn lsn = has_new_map ? kMaxLsn : store_->get_position().lsn;
  waiters_.notify_through(lsn);
  map_confirmer_.notify_through(lsn);
}

Task<Status> ShardReplica::wait_until_decidable(Lsn lsn, Lsn replay_lsn, TimePoint deadline) {
  std::optional<Future<bool>> is_beyond_log;
  bool is_recovering = lsn <= outage_lsn_;
  TaskGroup tasks;
  while (!can_decide(lsn, replay_lsn)) {
    if (is_stopped_) {
      co_return make_error(ErrorCode::kUnavailable, "{} has left this server",
                           describe_partition(database_->get_map(), shard_id_));
    }
    if (store_->is_tail_dropped()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "this secondary of {} has dropped its tail for lack of memory",
                           describe_partition(database_->get_map(), shard_id_));
    }
    // The first live frame can be seconds old, so a read stays part of the outage that it has met.
    is_recovering |= is_in_first_catch_up();
    if ((is_recovering || !phase_.has_been_live()) && !is_beyond_log) {
      is_beyond_log =
          start_task(context_.worker.runtime, tasks, map_confirmer_.is_beyond_log(lsn, deadline));
    }
    ++waiting_read_count_;
    const absl::Cleanup end_wait = [this] { --waiting_read_count_; };
    sources_.record_waiting_read();
    if (replay_) replay_->record_waiting_read();
    const bool is_notified =
        co_await (has_replayed(replay_lsn) ? map_confirmer_.wait_until(lsn, deadline)
                                           : waiters_.wait_until(replay_lsn, deadline));
    if (!is_notified && !can_decide(lsn, replay_lsn)) {
      const bool is_outage =
          (is_recovering || is_in_first_catch_up()) && !(is_beyond_log && co_await *is_beyond_log);
      if (is_outage) outage_lsn_ = std::max(outage_lsn_, lsn);
      co_return make_error(is_outage ? ErrorCode::kUnavailable : ErrorCode::kTimeout,
                           "{} has replayed up to lsn={}, and did not reach lsn={} in time{}",
                           describe_partition(database_->get_map(), shard_id_),
                           store_->get_position().lsn, lsn, describe_stream_failure());
    }
  }
  co_return {};
}

void ShardReplica::advance_for_read(const ReadTarget& target) {
  if (target.lsn <= store_->get_position().lsn) return;
  frames_.add_proof(target.commit_proof);
  apply_queued_frames(target.lsn);
  schedule_queued_frames();
  if (!channel_) return;
  const LogPosition& proven = frames_.get_proven_position();
  const bool has_proof = proven.lsn >= target.lsn;
  if (const std::optional<Duration> duration = demand_policy_.record_read(
          context_.worker.runtime.get_time(),
          has_proof ? std::optional(proven.index) : std::nullopt, target.is_hedge)) {
    channel_->notify(
        StreamDemand{database_->get_id(), static_cast<uint32_t>(*duration / 1ms), has_proof});
  }
}

std::string ShardReplica::describe_stream_failure() const {
  if (!stream_failure_) return "";
  return fmt::format("; it cannot get the log entry at index={}: {}",
                     store_->get_position().index + 1, *stream_failure_);
}

Task<> ShardReplica::follow_log() {
  Runtime& runtime = context_.worker.runtime;
  Backoff backoff(runtime, 5ms, 200ms);
  if (phase_.awaits_parent()) co_await wait_for_parent();
  while (is_test_hook_active(fmt::format("hold.shard.replay.{}", shard_id_))) {
    co_await sleep_for(runtime, kPollInterval);
  }
  stream_epoch_ = database_->get_route().log.epoch;
  if (!has_replayed_spool_ && context_.spool.has_file(get_spool_key())) {
    co_await context_.spool.replay_frames(
        get_spool_key(), std::bind_front(&ShardReplica::apply_spooled_frame, this));
    wake_readers();
  }
  has_replayed_spool_ = true;
  if (!is_primary_ && !std::exchange(has_asked_primary_, true)) co_await wait_for_primary_flush();
  while (!has_reached_end()) {
    stream_epoch_ = database_->get_route().log.epoch;
    if (must_pause_stream()) {
      co_await sleep_for(runtime, kPollInterval);
      continue;
    }
    if (is_log_released_) {
      if (Result<ManifestPointer> pointer = co_await load_pointer()) {
        is_log_released_ = false;
        skip_to_pointer(std::move(*pointer));
      }
    }
    const uint64_t first_index = store_->get_position().index;
    co_await subscribe();
    if (large_batch_) co_await ingest_large_batch();
    if (std::exchange(is_referred_, false) || store_->get_position().index > first_index) {
      backoff.reset();
    } else {
      co_await backoff.sleep();
    }
  }
  finish_shard(/*is_stream_continued=*/false);
  wake_readers();
}

LogPosition ShardReplica::apply_spooled_frame(const TailSpool::Frame& frame) {
  const LogPosition position = store_->get_position();
  const bool is_within_empty_frame =
      frame.pieces.empty() && frame.from.index < position.index && position.index < frame.to.index;
  if ((frame.from == position || is_within_empty_frame) &&
      frame.map_version <= database_->get_map().version && !must_pause_stream() &&
      store_->ingest(frame.to, frame.pieces)) {
    ingested_bytes_ += frame.pieces.size();
  }
  return store_->get_position();
}

// After a restart, a replica with a peer starts from that peer's flush.
void ShardReplica::spool_frame(const StreamFrame& frame, const StreamFrame::Batch* batch) {
  const ShardPlacement* placement = database_->get_route().find_placement(shard_id_);
  if (placement == nullptr || placement->replicas.size() > 1) return;
  context_.spool.add_frame(get_spool_key(), frame, batch != nullptr ? batch->pieces : Buffer(),
                           database_->get_map().version);
}

ShardReplica* ShardReplica::find_local_parent() const {
  ShardReplica* parent = context_.find_open_replica(database_->get_id(), get_info().parent_id);
  const bool is_usable = parent != nullptr && get_info().state != ShardState::kAborted &&
                         parent->store_->get_position().index >= store_->get_position().index;
  return is_usable ? parent : nullptr;
}

// Normally the parent's finish_shard ends the wait. The poll notices a parent that has left.
Task<> ShardReplica::wait_for_parent() {
  const ShardReplica* parent = find_local_parent();
  for (; parent != nullptr && !parent->has_reached_end(); parent = find_local_parent()) {
    co_await sleep_for(context_.worker.runtime, kPollInterval);
  }
  start_from_parent(parent);
}

void ShardReplica::start_from_parent(const ShardReplica* parent) {
  const bool has_inherited = parent != nullptr && store_->inherit_versions(*parent->store_);
  phase_.finish_parent_wait(has_inherited ? &parent->phase_ : nullptr);
  kChildStarts.get_counter({{"source", has_inherited ? "parent" : "manifest"}}).Increment();
  if (has_inherited) {
    has_asked_primary_ = true;
    warmer_.inherit_state(parent->warmer_);
    sources_.inherit_state(parent->sources_);
  }
  configure_store();
  if (!is_primary_ || (has_inherited && parent->warmer_.is_warming_up())) start_warm_up();
  wake_readers();
}

void ShardReplica::finish_shard(bool is_stream_continued) {
  if (const ShardInfo* left = database_->get_map().find_left_child(shard_id_)) {
    for (const ShardId child_id : {left->id, get_right_child_id(left->id)}) {
      ShardReplica* child = context_.find_open_replica(database_->get_id(), child_id);
      if (child == nullptr || !child->phase_.awaits_parent()) continue;
      child->start_from_parent(child->find_local_parent());
      child->continues_parent_stream_ = is_stream_continued;
      child->restart_stream();
      // A subscription that has not been sent yet can miss a frame.
      child->continues_parent_stream_ = false;
      child->is_live_ = is_stream_continued && is_live_ && child->channel_ == channel_ &&
                        child->store_->get_position() == store_->get_position();
    }
  }
  store_->seal();
  close_stream(/*is_temporary=*/false);
}

// A manifest at the primary's position saves the log server a pass over the unflushed log.
Task<> ShardReplica::wait_for_primary_flush() {
  const ShardPlacement* placement = database_->get_route().find_placement(shard_id_);
  if (placement == nullptr || placement->replicas.empty()) co_return;
  const Address address = placement->replicas.front().address;
  Runtime& runtime = context_.worker.runtime;
  const TimePoint start_time = runtime.get_time();
  const GetShardStatusRequest status_request{database_->get_id(), shard_id_};
  const Future<Result<ShardStatus>> pending_status =
      context_.worker.endpoint.call(address, status_request, kPrimaryFlushTimeout);
  skip_task_.spawn(skip_to_primary(address));
  if (skip_task_.get_task_count() == 0 ||
      co_await stream_signal_.wait_until(start_time + kPrimaryFlushWait) ||
      !pending_status.is_ready()) {
    co_return;
  }
  const Result<ShardStatus> status = co_await pending_status;
  if (!status || skip_task_.get_task_count() == 0) co_return;
  // The first LSN of a log is arbitrary.
  const Lsn lsn = store_->get_position().lsn;
  const uint64_t tail_bytes =
      lsn == Lsn{} ? status->ingested_bytes : std::max(status->position.lsn, lsn) - lsn;
  if (tail_bytes <= context_.max_unflushed_log_bytes / 4) co_return;
  // Without a controller, no promotion ends the wait for a paused or unreachable primary.
  const TimePoint deadline = start_time + kLongTailFlushWait;
  while (skip_task_.get_task_count() > 0 && runtime.get_time() < deadline) {
    if (co_await stream_signal_.wait_until(
            std::min(deadline, runtime.get_time() + kPrimaryProbeInterval)) ||
        !co_await context_.worker.endpoint.call(address, status_request, kPrimaryProbeTimeout)) {
      break;
    }
  }
}

Task<> ShardReplica::skip_to_primary(Address address) {
  Result<ManifestPointer> pointer = co_await context_.worker.endpoint.call(
      address, FlushShardRequest{database_->get_id(), shard_id_}, kPrimaryFlushTimeout);
  const bool has_skipped =
      pointer && is_starting_secondary() && skip_to_pointer(std::move(*pointer));
  if (has_skipped) restart_stream();
  stream_signal_.notify_all();
}

// A primary that has not noticed a recovery of the metadata has a pointer of a lower term, which
// can be ahead of etcd's. Adopting etcd's later would lose the pieces between the two.
bool ShardReplica::skip_to_pointer(ManifestPointer pointer) {
  if (pointer.writer_term < store_->get_pointer().writer_term ||
      pointer.position.index <= store_->get_position().index) {
    return false;
  }
  open_store(std::move(pointer));
  return true;
}

// Returns when the stream has ended.
Task<> ShardReplica::subscribe() {
  const absl::Cleanup end_replay = [this] {
    if (replay_) replay_->record_interruption();
    replay_ = nullptr;
  };
  if (!phase_.has_been_live()) {
    replay_ = context_.replays.request_replay(database_->get_id());
    if (waiting_read_count_ > 0) replay_->record_waiting_read();
    const std::shared_ptr<ReplayAdmission::Replay> replay = replay_;
    co_await replay->wait_for_start();
  }
  const LogMember* source = sources_.choose_source();
  if (source == nullptr) co_return;
  const RpcChannelPtr channel = context_.channels.get_channel(source->location.address);
  if (channel != channel_) close_stream(/*is_temporary=*/false);
  channel_ = channel;
  source_address_ = source->location.address;
  stream_state_ = StreamState::kRequested;
  TaskGroup tasks;
  tasks.spawn(request_stream({database_->get_id(), shard_id_, get_info().range,
                              database_->get_map().stripe_size_pages, store_->get_position(),
                              continues_parent_stream_, sources_.accepts_referral(*source),
                              !is_primary_, context_.channels.get_server_id()}));
  tasks.spawn(switch_to_preferred_source());
  while (stream_state_ != StreamState::kNone) co_await stream_signal_.wait();
}

Task<> ShardReplica::request_stream(SubscribeRequest request) {
  const auto is_reply_queued = [this] {
    return context_.channels.is_transferring_frame(source_address_);
  };
  Result<SubscribeRequest::Response> response = co_await channel_->call(
      request, is_reply_queued() ? kQueuedSubscribeTimeout : kSubscribeTimeout);
  if (!response) {
    log_debug("subscription_failed", {{"database_id", database_->get_id()},
                                      {"shard_id", shard_id_},
                                      {"error", response.error()}});
    if (response.error().code == ErrorCode::kTimeout && is_reply_queued()) {
      co_return close_stream(/*is_temporary=*/true);
    }
    sources_.record_failure(source_address_);
    co_return close_stream(/*is_temporary=*/false);
  }
  if (replay_) replay_->record_subscription_reply();
  database_->update_map(std::move(response->map));
  wake_readers();
  is_referred_ = response->is_referred;
  if (is_referred_) sources_.record_referral();
  if (is_referred_ || has_reached_end()) co_return close_stream(/*is_temporary=*/false);
  if (stream_state_ == StreamState::kRequested) stream_state_ = StreamState::kOpen;
}

Task<> ShardReplica::switch_to_preferred_source() {
  co_await sources_.wait_for_better_source(source_address_);
  close_stream(/*is_temporary=*/false);
}

void ShardReplica::close_stream(bool is_temporary) {
  if (channel_) channel_->notify(Unsubscribe{database_->get_id(), shard_id_, is_temporary});
  if (!is_temporary) channel_ = nullptr;
  stream_state_ = StreamState::kNone;
  is_live_ = false;
  frames_.discard_all_frames();
  stream_signal_.notify_all();
}

void ShardReplica::on_stream_end(const RpcChannel& channel, const Error& cause) {
  if (!is_subscribed_on(channel)) return;
  sources_.record_failure(source_address_);
  stream_failure_ = std::make_unique<Error>(cause);
  is_log_released_ |= cause.code == ErrorCode::kLsnTooOld;
  close_stream(/*is_temporary=*/false);
}

void ShardReplica::on_frame(const RpcChannel& channel, const StreamFrame& frame,
                            const StreamFrame::Batch* batch) {
  if (!is_subscribed_on(channel) || stream_state_ == StreamState::kNone) return;
  frames_.set_proof_key(frame.delegation.proof_key);
  if (frame.is_early) {
    early_frame_counter.Increment();
  } else {
    frames_.discard_early_frames();
  }
  const bool should_defer = batch != nullptr ? batch->pieces.size() <= kMaxQueuedBatchBytes
                                             : frames_.has_committed_frame();
  const bool can_queue =
      frame.is_early || (should_defer && is_live_ && frame.is_live && !frame.map && !frame.finding);
  if (can_queue && frame.from == frames_.get_end_position(store_->get_position())) {
    frames_.add_frame(frame, batch);
    if (is_defect_enabled(ingests_before_commit_)) frames_.record_commit(frame.to);
    schedule_queued_frames();
  } else if (!frame.is_early) {
    apply_queued_frames(kMaxLsn);
    if (stream_state_ != StreamState::kNone) apply_frame(frame, batch);
  }
}

void ShardReplica::on_confirmation(const RpcChannel& channel, const StreamFrame& frame) {
  if (!is_subscribed_on(channel) || stream_state_ == StreamState::kNone) return;
  if (const LogPosition end = frames_.get_end_position(store_->get_position());
      end.index < frame.to.index) {
    return reject_frame(
        {ErrorCode::kConflict, fmt::format("no early frame follows position={}", end)});
  }
  frames_.record_commit(frame.to);
  schedule_queued_frames();
}

// A batch of frames would delay the reads of the worker's other shards by up to a millisecond.
void ShardReplica::schedule_queued_frames() {
  while (frames_.has_committed_frame() &&
         (waiting_read_count_ > 0 || frames_.get_frame_count() > kMaxQueuedFrameCount)) {
    apply_next_frame();
  }
  if (frames_.has_committed_frame() && ingest_task_.get_task_count() == 0) {
    ingest_task_.spawn(apply_frames_between_polls());
  }
}

Task<> ShardReplica::apply_frames_between_polls() {
  while (frames_.has_committed_frame()) {
    co_await context_.ingest_slicer.wait_for_turn();
    if (frames_.has_committed_frame()) apply_next_frame();
  }
}

void ShardReplica::apply_queued_frames(Lsn lsn) {
  while (frames_.has_committed_frame() && store_->get_position().lsn < lsn) apply_next_frame();
}

void ShardReplica::apply_next_frame() {
  const StreamFrame frame = frames_.take_frame();
  apply_frame(frame, frame.batches.empty() ? nullptr : &frame.batches.front());
}

void ShardReplica::reject_frame(const Error& error) {
  rejected_frame_counter.Increment();
  // A wrong position is normal after a resubscription, or after adopting a newer manifest.
  const bool is_expected = error.code == ErrorCode::kConflict;
  spdlog::log(is_expected ? spdlog::level::debug : spdlog::level::err,
              "rejected a frame: database_id={} shard_id={}: {}", database_->get_id(), shard_id_,
              error);
  // Frames of the previous stream precede the response to the new subscription.
  if (!is_expected || stream_state_ != StreamState::kRequested) close_stream(/*is_temporary=*/true);
}

void ShardReplica::apply_frame(const StreamFrame& frame, const StreamFrame::Batch* batch) {
  if (const Status status = ingest(frame, batch); !status) {
    if (status.error().code == ErrorCode::kOverloaded) {
      large_batch_ = std::make_unique<LargeBatch>(frame.from, frame.to, batch->pieces);
      return close_stream(/*is_temporary=*/true);
    }
    return reject_frame(status.error());
  }
  spool_frame(frame, batch);
  if (frame.is_live || frame.to != frame.from) stream_failure_ = nullptr;
  sources_.record_delegate(is_primary_ ? frame.delegation.primary_source
                                       : frame.delegation.secondary_source);
  if (!std::exchange(is_live_, frame.is_live) && is_live_) {
    sources_.record_live_stream();
    demand_policy_.record_new_stream();
    if (!is_primary_) start_warm_up();
  }
  if (is_live_) {
    phase_.record_live_frame();
    replay_ = nullptr;
    last_live_bytes_ = ingested_bytes_;
  }
  wake_readers();
  if (has_reached_end()) {
    // The map of an old entry can lack this shard.
    const ShardInfo* info = frame.map ? frame.map->find_shard(shard_id_) : nullptr;
    finish_shard(info != nullptr && info->state == ShardState::kSealed);
  } else if (batch != nullptr && must_pause_stream()) {
    close_stream(/*is_temporary=*/true);
  }
  reporter_.report_if_due();
}

// A serving replica stays on its stream while it slows the writer, so that it can answer reads.
// Another stays through the wait for a flush, because it would resume with a catch-up.
bool ShardReplica::must_pause_stream() const {
  const double pressure = context_.engine.get_write_pressure(*store_);
  if (!phase_.has_been_live()) return pressure > 0;
  return pressure >= (is_serving() ? 1 : kMaxStandbyPressure);
}

// A catch-up fills the write buffer at any rate of the writer.
double ShardReplica::get_reported_pressure() const {
  const double pressure = std::max(context_.engine.get_write_pressure(*store_),
                                   context_.engine.get_compaction_pressure(*store_));
  const bool is_recovering =
      !phase_.has_been_live() || ingested_bytes_ > last_live_bytes_ + kMaxShortCatchUpBytes;
  return is_recovering ? std::min(pressure, kMaxCatchUpPressure) : pressure;
}

ProgressReporter::ReplicaState ShardReplica::get_progress_state() const {
  const bool exceeds_share = context_.ingest_meter.exceeds_share(database_->get_id());
  // The only secondary takes over after a failure, so the writer must not outrun its CPU. Only the
  // primary's flushes free its memory, so it reports no write pressure.
  const ShardPlacement* placement =
      is_primary_ || !is_live_ ? nullptr : database_->get_route().find_placement(shard_id_);
  const bool is_successor =
      placement != nullptr && placement->replicas.size() == 2 && warmer_.is_warm();
  return {.is_serving = (is_serving() || is_successor) && !has_reached_end(),
          .has_been_live = phase_.has_been_live(),
          .has_waiting_reads = waiting_read_count_ > 0,
          .is_paused = must_pause_stream(),
          .lsn = store_->get_position().lsn,
          .ingested_bytes = ingested_bytes_,
          .write_pressure = is_successor ? 0 : get_reported_pressure(),
          .backlog_duration = exceeds_share ? context_.worker.runtime.get_backlog_duration() : 0s};
}

void ShardReplica::send_progress(StreamProgress report) {
  report.database_id = database_->get_id();
  report.shard_id = shard_id_;
  const LogMember* leader = database_->get_route().find_log_leader();
  if (leader == nullptr) return;
  const Address& address = leader->location.address;
  if (channel_ && source_address_ != address && context_.channels.is_unreachable(address, 0s)) {
    channel_->notify(RelayedProgress{address, report});
  } else {
    context_.channels.get_channel(address)->notify(report);
  }
}

Status ShardReplica::ingest(const StreamFrame& frame, const StreamFrame::Batch* batch) {
  if (frame.from != store_->get_position() && !(is_defect_enabled(skips_position_check_) &&
                                                frame.to.index > store_->get_position().index)) {
    return make_error(ErrorCode::kConflict, "from={} is not position={}", frame.from,
                      store_->get_position());
  }
  // First, so that no pointer can pass the entry without a manifest that has the finding.
  if (frame.finding) apply_finding(*frame.finding, /*is_committed=*/true);
  if (batch == nullptr) return frame.to == frame.from ? Status() : store_->ingest(frame.to, {});
  const TimePoint start_time = context_.worker.runtime.get_time();
  if (const uint32_t crc = compute_crc32c(batch->pieces);
      crc != batch->crc || batch->range != get_info().range) {
    return make_error(ErrorCode::kCorruption,
                      "batch has range={} and crc={:08x}; expected range={} and crc={:08x}",
                      batch->range, crc, get_info().range, batch->crc);
  }
  ingested_bytes_ += batch->pieces.size();
  Status status = store_->ingest(frame.to, batch->pieces);
  if (phase_.has_been_live()) {
    const TimePoint now = context_.worker.runtime.get_time();
    context_.ingest_meter.add_duration(database_->get_id(), now - start_time, now);
  }
  return status;
}

Task<> ShardReplica::ingest_large_batch() {
  const std::unique_ptr<LargeBatch> batch = std::move(large_batch_);
  const std::shared_ptr<ShardStore> store = store_;
  const Status status = co_await store->ingest_large_batch(batch->from, batch->to, batch->pieces);
  if (!status && status.error().code != ErrorCode::kConflict) {
    rejected_frame_counter.Increment();
    log_error(
        "large_batch_rejected",
        {{"database_id", database_->get_id()}, {"shard_id", shard_id_}, {"error", status.error()}});
  }
  wake_readers();
}

CacheWarmer::ReplicaState ShardReplica::get_warmer_state() const {
  return {store_, is_caught_up(), !is_primary_ && !phase_.awaits_parent() && !has_reached_end()};
}

Duration ShardReplica::measure_idle_duration() {
  const TimePoint now = context_.worker.runtime.get_time();
  const uint64_t index = store_->get_position().index;
  const bool has_advanced = std::exchange(idle_index_, index) != index;
  if (std::exchange(is_used_, false) || has_advanced) idle_start_time_ = now;
  return now - idle_start_time_;
}

bool ShardReplica::can_close() const {
  return is_caught_up() && !(finding_reporter_ && finding_reporter_->is_reporting()) &&
         !warmer_.is_warming_up() && store_->is_quiescent() &&
         !must_stay_open(database_->get_route(), shard_id_, store_->get_pointer());
}

ShardStatus ShardReplica::get_status() const {
  ShardStatus status;
  store_->fill_status(status);
  status.is_caught_up = is_caught_up();
  status.is_warm = warmer_.is_warm() && !store_->is_tail_dropped();
  status.read_count = read_count_;
  return status;
}

Task<Status> ShardReplica::apply_dependent_pieces(PageKey key, std::span<const Piece> pieces,
                                                  Lsn lsn, ReadOptions options, Value& value) {
  return apply_fsm_pieces({database_->get_client(), options}, key, pieces, lsn, value);
}

Task<Status> ShardReplica::replay_log(uint64_t first_index, uint64_t last_index,
                                      PieceConsumer consume) {
  return replay_raw_log(context_.worker.runtime, *database_, get_info().range, first_index,
                        last_index, std::move(consume));
}

Task<Status> ShardReplica::replay_ancestor_log(DatabaseId ancestor_id, uint64_t first_index,
                                               uint64_t last_index, PieceConsumer consume) {
  return replay_other_log(context_.worker, ancestor_id, get_info().range, first_index, last_index,
                          std::move(consume));
}

Task<Result<InheritedLog>> ShardReplica::find_inherited_log(Lsn start_lsn, Lsn last_lsn) {
  const DatabaseRoute& route = database_->get_route();
  return search_ancestor_logs(context_.worker, route.database_id, start_lsn,
                              std::min(last_lsn, route.branch_lsn));
}

Task<Result<storage::Quarantine>> ShardReplica::read_findings(uint64_t first_index,
                                                              uint64_t last_index) {
  return read_logged_findings(context_.worker, database_->get_route(), get_info().range,
                              first_index, last_index);
}

Task<Result<ShardStoreHost::SavedManifest>> ShardReplica::load_saved_manifest() {
  return load_manifest_from_backup(context_.worker.object_store, *database_, shard_id_);
}

Task<Result<Buffer>> ShardReplica::read_peer_copy(ObjectPart part) {
  return read_copy_from_replicas(context_.worker, *database_, shard_id_, std::move(part));
}

Task<Result<ManifestPointer>> ShardReplica::load_pointer() {
  CO_ASSIGN_OR_RETURN(const auto pointers,
                      co_await load_manifest_pointers(context_.worker.metadata_store,
                                                      database_->get_id(), {shard_id_}));
  co_return find_start_pointer(pointers, get_info());
}

Task<Result<ManifestPointer>> ShardReplica::publish_pointer(ManifestPointer pointer) {
  pointer.map_version = std::max(pointer.map_version, database_->get_map().version);
  const DatabaseRoute& route = database_->get_route();
  Result<ManifestPointer> published = co_await publish_manifest_pointer(
      context_.worker, route.database_id, shard_id_, std::move(pointer),
      is_primary_in_route() ? route.record_revision : 0);
  ++publication_count_;
  co_return published;
}

bool must_stay_open(const DatabaseRoute& route, ShardId shard_id, const ManifestPointer& pointer) {
  const ShardInfo& shard = route.map.get_shard(shard_id);
  const Lsn target_lsn = route.retention_target_lsn;
  const bool is_splitting =
      shard.state == ShardState::kActive && route.map.find_left_child(shard_id) != nullptr;
  return (shard.state != ShardState::kActive && shard.state != ShardState::kSealed) ||
         is_splitting || storage::has_quarantine_mark(pointer) ||
         route.find_placement(shard_id)->replicas.size() > 1 ||
         (pointer.prepared_lsn < target_lsn && target_lsn <= shard.end_lsn);
}

Result<ManifestPointer> find_start_pointer(const std::vector<ShardPointer>& pointers,
                                           const ShardInfo& shard) {
  const auto entry = std::ranges::find(pointers, shard.id, &ShardPointer::shard_id);
  if (entry != pointers.end()) return entry->pointer;
  if (shard.parent_id == ShardId::kNone) return ManifestPointer();
  return make_error(ErrorCode::kUnavailable, "shard_id={} has no manifest pointer", shard.id);
}

}  // namespace pagestore
