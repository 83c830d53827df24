// The leader's answers to clients.
#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/metrics.h"
#include "base/quote.h"
#include "base/test_hook.h"
#include "base/trace.h"
#include "log/archive/archive_release.h"
#include "log/archive/epoch_starts.h"
#include "log/finding_requests.h"
#include "log/leader/leader.h"
#include "log/legacy_backup.h"
#include "log/replication/follower.h"
#include "metadata/replaced_name.h"
#include "metadata/worker_catalog.h"
#include "postgres/abridged_chunk.h"
#include "protocol/deletion_messages.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

DurationHistogram append_durations("log_append_seconds",
                                   "Time from an append's arrival to its answer");
Counter& appended_bytes =
    get_counter("log_appended_bytes_total", "Bytes of accepted appends, without repetitions.");

constexpr size_t kMaxUrgentBytes = 4 * kMiB;
constexpr size_t kAppendOverheadBytes = 2 * kKiB;  // Coroutine frames.

}  // namespace

Task<Status> Leader::wait_until_ready() {
  const TimePoint deadline = environment_.runtime.get_time() + environment_.options.request_timeout;
  while (!is_stopped_ && !voters_) {
    if (!co_await election_signal_.wait_until(deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the election of database_id={} in epoch={} lacks a quorum",
                           replica_->get_database_id(), epoch_);
    }
  }
  CO_RETURN_IF_ERROR(co_await wait_for_commit(ready_index_));
  co_return check_leading();
}

Task<> Leader::record_epoch_start() {
  // A restarted server's first upload waits about 1 s for the cluster's backup.
  const TimePoint deadline =
      environment_.runtime.get_time() + environment_.options.request_timeout / 2;
  environment_.tasks.spawn(upload_epoch_start(shared_from_this()));
  while (is_epoch_start_due_ && !is_stopped_ && co_await election_signal_.wait_until(deadline)) {
  }
  is_epoch_start_due_ = false;
}

Task<> Leader::upload_epoch_start([[maybe_unused]] std::shared_ptr<Leader> self) {
  const DatabaseId database_id = replica_->get_database_id();
  for (Backoff backoff(environment_.runtime, 1s, 1min); !is_stopped_; co_await backoff.sleep()) {
    const Status status = co_await run_concurrently(
        environment_.runtime, epoch_starts_.size(), epoch_starts_.size(), [&](size_t index) {
          return store_epoch_start(environment_.context.object_store, database_id,
                                   epoch_starts_[index]);
        });
    is_epoch_start_due_ = false;
    election_signal_.notify_all();
    if (status) break;
    log_warning("archive_failed", {{"database_id", database_id}, {"error", status.error()}});
  }
}

Task<Status> Leader::confirm_tail() {
  CO_RETURN_IF_ERROR(co_await wait_for_commit(replica_->get_last_index()));
  co_return co_await confirm_leadership();
}

Task<Result<Semaphore::Permit>> Leader::acquire_control_permit() {
  CO_ASSIGN_OR_RETURN(const auto credit, co_await admission_.acquire_control_credit());
  Semaphore::Permit permit = co_await proposal_mutex_.acquire();
  CO_RETURN_IF_ERROR(check_leading());
  co_return permit;
}

bool Leader::has_replaced_name() const {
  return is_replaced_name(replica_->find_route()->name, replica_->get_database_id());
}

Task<Status> Leader::confirm_rename() {
  CO_ASSIGN_OR_RETURN(
      const DatabaseRoute route,
      co_await load_route(environment_.context.metadata_store, replica_->get_database_id()));
  if (!is_replaced_name(route.name, route.database_id)) co_return check_leading();
  co_return make_error(ErrorCode::kFenced,
                       "database {} takes no commits, because its name marks it as replaced by a "
                       "recovery from the archive; use its successor, or rename it",
                       quote_text(route.name));
}

Task<Result<uint64_t>> Leader::close_idle_log(Lsn commit_lsn) {
  const Semaphore::Permit permit = co_await proposal_mutex_.acquire();
  CO_RETURN_IF_ERROR(check_leading());
  if (replica_->get_last_state().tail.position.lsn != commit_lsn)
    co_return make_new_writer_error(replica_->get_database_id(), commit_lsn);
  if (!closing_time_) closing_time_ = environment_.runtime.get_time();
  mark_active();
  co_return epoch_;
}

Status Leader::check_log_is_open() const {
  if (!closing_time_) return {};
  return make_error(ErrorCode::kUnavailable, "database_id={} is being deleted",
                    replica_->get_database_id());
}

Task<Result<OpenWriterRequest::Response>> Leader::open_writer(
    std::optional<uint64_t> replaced_epoch, RpcChannelPtr channel, bool needs_vacancy) {
  while (is_test_hook_active("hold.log.open_writer"))
    co_await sleep_for(environment_.runtime, 10ms);
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  if (has_replaced_name()) CO_RETURN_IF_ERROR(co_await confirm_rename());
  LogState state;
  bool is_opened = false;
  {
    CO_ASSIGN_OR_RETURN(const auto permit, co_await acquire_control_permit());
    CO_RETURN_IF_ERROR(check_log_is_open());
    state = replica_->get_last_state();
    is_opened = (!replaced_epoch || *replaced_epoch == state.tail.writer_epoch) &&
                (!needs_vacancy || is_vacant());
    if (is_opened) {
      state = make_next_state();
      ++state.tail.writer_epoch;
      state.tail.sequence = 0;
      set_open_writer_mark(state, channel != nullptr);
      propose(state, WriterEntry{state.tail.writer_epoch});
      record_writer_request(state.tail.writer_epoch);
      admission_.release_waiting_appends();
      if (channel) watch_marked_writer(state.tail.writer_epoch, channel);
    }
  }
  // An uncommitted epoch could be issued again, and a late request would then replace that writer.
  CO_RETURN_IF_ERROR(co_await wait_for_commit(state.tail.position.index));
  co_return OpenWriterRequest::Response{is_opened, state.tail.writer_epoch, state.tail.cursor,
                                        *state.map};
}

Task<Result<AppendRequest::Response>> Leader::append(AppendRequest request,
                                                     std::optional<ChunkPart> part,
                                                     CompressedAppend compressed) {
  std::optional<DurationObserver<Runtime>> observer(std::in_place, append_durations,
                                                    environment_.runtime);
  const LatencyMeter::Observer database_observer(commit_latencies_);
  trace_event(TraceEvent::kAppendReceived, request.entry.sequence);
  record_writer_request(request.entry.writer_epoch);
  const size_t byte_count = count_content_bytes(request.entry.content);
  if (byte_count > kMaxAppendBytes) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "append of byte_count={} exceeds the limit of {} bytes", byte_count,
                         kMaxAppendBytes);
  }
  // The records of an abridged chunk no longer have their CRCs, so only a leader may make one.
  if (const auto* wal = std::get_if<WalChunk>(&request.entry.content);
      wal != nullptr && !part && postgres::find_abridged_header(wal->bytes)) {
    co_return make_error(ErrorCode::kInvalidWal, "lsn={}: the chunk is not raw WAL",
                         wal->start_lsn);
  }
  const LogTail& tail = replica_->get_last_state().tail;
  const bool is_limited = admission_.has_rate_limit() &&
                          request.entry.writer_epoch == tail.writer_epoch &&
                          request.entry.sequence > tail.sequence;
  if (is_limited) CO_RETURN_IF_ERROR(admission_.check_rate_limit());
  // Unlike the content, this is also held during the wait for the commit.
  CO_ASSIGN_OR_RETURN(const auto overhead, admission_.reserve_memory(kAppendOverheadBytes));
  const LogRateLimiter::ChunkId chunk_id(request.entry.writer_epoch, request.entry.sequence);
  WaitingAppend waiting{{std::move(request.entry), std::move(compressed)}, byte_count, part};
  const Result<LogPosition> position = co_await propose_append(std::move(waiting));
  if (!position) {
    if (!is_transient(position.error().code)) CO_RETURN_IF_ERROR(co_await confirm_tail());
    co_return Failure(position.error());
  }
  const uint64_t end_offset =
      is_limited ? admission_.charge_rate_limit(chunk_id, part, byte_count) : 0;
  CO_RETURN_IF_ERROR(co_await wait_for_commit(position->index));

  AppendRequest::Response response{position->lsn};
  response.commit_proof = make_commit_proof(replica_->get_delegation().proof_key,
                                            replica_->get_committed_state().tail.position);
  const std::shared_ptr<const ShardMap>& map = replica_->get_committed_state().map;
  if (map && map->version > request.map_version) response.map = *map;
  observer.reset();
  if (is_limited) co_await admission_.wait_for_rate_limit(end_offset);
  co_return response;
}

bool Leader::is_known_append(const AppendEntry& entry) const {
  const LogTail& tail = replica_->get_last_state().tail;
  return voters_ && std::pair(entry.writer_epoch, entry.sequence) <=
                        std::pair(tail.writer_epoch, tail.sequence);
}

Result<bool> Leader::is_repeated(const AppendEntry& entry) const {
  const LogTail& tail = replica_->get_last_state().tail;
  if (entry.writer_epoch == 0 || entry.sequence == 0) {
    return make_error(ErrorCode::kInvalidArgument, "writer_epoch={} and sequence={} start at 1",
                      entry.writer_epoch, entry.sequence);
  }
  if (entry.writer_epoch < tail.writer_epoch) {
    if (is_defect_enabled(environment_.defects.ignores_writer_fencing)) return false;
    return make_error(ErrorCode::kFenced, "writer_epoch={} has been replaced by writer_epoch={}",
                      entry.writer_epoch, tail.writer_epoch);
  }
  if (entry.writer_epoch > tail.writer_epoch) {
    return make_error(ErrorCode::kNotLeader, "writer_epoch={} is unknown to the leader of epoch={}",
                      entry.writer_epoch, epoch_);
  }
  if (entry.sequence > tail.sequence + 1) {
    return make_error(ErrorCode::kConflict, "sequence={} does not follow last_sequence={}",
                      entry.sequence, tail.sequence);
  }
  return entry.sequence <= tail.sequence;
}

// Returns the position of the entry, the last one after a repetition, or the committed one after a
// part that is only staged.
Task<Result<LogPosition>> Leader::propose_append(WaitingAppend append) {
  const TimePoint deadline = environment_.runtime.get_time() + environment_.options.request_timeout;
  CO_ASSIGN_OR_RETURN(
      const auto memory,
      admission_.reserve_memory(append.byte_count + append.received.compressed.frames.size()));
  std::optional<AppendAdmission::Credit> credit;
  if (!is_known_append(append.received.entry)) {
    CO_ASSIGN_OR_RETURN(auto granted, co_await admission_.acquire_append_credit(
                                          append.byte_count + kAppendOverheadBytes));
    credit.emplace(std::move(granted));
  }
  const auto list_entry = waiting_appends_.insert(waiting_appends_.end(), &append);
  const absl::Cleanup remove_entry = [&] { waiting_appends_.erase(list_entry); };
  const Semaphore::Permit permit = co_await proposal_mutex_.acquire();
  CHECK(list_entry == waiting_appends_.begin());
  if (append.position) co_return *append.position;
  if (environment_.runtime.get_time() >= deadline) {
    co_return make_error(ErrorCode::kOverloaded, "the append waited behind others for too long");
  }
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  if (has_replaced_name()) CO_RETURN_IF_ERROR(co_await confirm_rename());
  CO_ASSIGN_OR_RETURN(const bool is_repetition, is_repeated(append.received.entry));
  if (is_repetition) co_return replica_->get_last_state().tail.position;
  CO_RETURN_IF_ERROR(check_log_is_open());
  if (is_epoch_start_due_) co_await record_epoch_start();
  CO_RETURN_IF_ERROR(check_leading());

  std::shared_ptr<StagedChunk> completed_chunk;
  if (append.part) {
    CO_ASSIGN_OR_RETURN(completed_chunk, co_await stage_part(append.received.entry, *append.part));
    if (!append.part->is_last) {
      appended_bytes.Increment(static_cast<double>(append.byte_count));
      co_return replica_->get_committed_state().tail.position;
    }
  }
  staged_chunk_ = nullptr;
  CO_RETURN_IF_ERROR(co_await validate_and_replicate());
  co_return *append.position;
}

std::vector<Leader::WaitingAppend*> Leader::collect_batch() const {
  std::vector<WaitingAppend*> batch;
  const AppendEntry& first = waiting_appends_.front()->received.entry;
  size_t byte_count = 0;
  for (WaitingAppend* append : waiting_appends_) {
    const AppendEntry& entry = append->received.entry;
    byte_count += append->byte_count + kAppendOverheadBytes;
    if (!batch.empty() && (append->part || entry.writer_epoch != first.writer_epoch ||
                           entry.sequence != first.sequence + batch.size() ||
                           byte_count > environment_.options.max_batch_bytes)) {
      break;
    }
    batch.push_back(append);
  }
  return batch;
}

Task<Status> Leader::reserve_journal_space(std::span<const PreparedAppend> appends) {
  size_t byte_count = 0;
  for (const PreparedAppend& append : appends) {
    byte_count += kEntryMetadataBytes + append.encoded.payload.size();
  }
  is_tail_reserved_ = true;
  const Status status = co_await environment_.journal.reserve_space(byte_count);
  is_tail_reserved_ = false;
  if (!status) probe_follower_space();
  co_return status;
}

// Another thread costs two wakeups, but meanwhile the loop receives and sends other appends.
Task<Status> Leader::validate_and_replicate() {
  const auto is_refused = [this](const WaitingAppend* append) {
    const auto* end = std::get_if<ImportEnd>(&append->received.entry.content);
    return end != nullptr && end->cursor.consistent_lsn != Lsn{} &&
           replica_->find_route()->validation.is_readable();
  };
  std::vector<WaitingAppend*> batch = collect_batch();
  batch.erase(std::ranges::find_if(batch, is_refused), batch.end());
  if (batch.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a base backup needs a database that was created for an import");
  }
  std::vector<ReceivedAppend> appends;
  size_t byte_count = 0;
  for (const WaitingAppend* append : batch) {
    appends.push_back(append->received);
    byte_count += append->byte_count;
  }
  LogState state = replica_->get_last_state();
  state.tail.position.epoch = epoch_;
  const auto prepared = std::make_shared<Result<std::vector<PreparedAppend>>>();
  const auto times = std::make_shared<std::array<TimePoint, 2>>();
  auto prepare = [prepared, times, tail = state.tail, appends = std::move(appends),
                  compresses_all = environment_.is_link_limited()]() mutable {
    times->front() = std::chrono::steady_clock::now();
    *prepared = prepare_appends(tail, std::move(appends), compresses_all);
    times->back() = std::chrono::steady_clock::now();
  };
  if (!batch.front()->part && byte_count <= environment_.options.max_inline_append_bytes) {
    prepare();
  } else {
    const Promise<bool> completion(environment_.runtime);
    is_tail_reserved_ = true;
    // A very large append must not occupy a thread that the commits of other logs wait for.
    const bool is_urgent = !batch.front()->part && byte_count <= kMaxUrgentBytes;
    std::invoke(is_urgent ? &Scheduler::offload_urgently : &Scheduler::offload,
                environment_.runtime, std::move(prepare),
                [completion] { completion.set_value(true); });
    co_await completion.get_future();
    is_tail_reserved_ = false;
    CO_RETURN_IF_ERROR(check_leading());
  }
  if (*prepared) {
    const Status status = co_await reserve_journal_space(**prepared);
    CO_RETURN_IF_ERROR(check_leading());
    if (!status) *prepared = Failure(status.error());
  }
  for (size_t index = 0; *prepared && index < (*prepared)->size(); ++index) {
    const auto& [tail, encoded] = (**prepared)[index];
    trace_event(TraceEvent::kAppendPrepared, tail.sequence,
                times->front().time_since_epoch().count(),
                times->back().time_since_epoch().count());
    state.tail = tail;
    replicate_entry(state, encoded);
    batch[index]->position = tail.position;
    delegation_rule_.record_append(batch[index]->byte_count, environment_.runtime.get_time());
    admission_.record_append(count_content_bytes(batch[index]->received.entry.content));
    appended_bytes.Increment(static_cast<double>(batch[index]->byte_count));
  }
  reconcile_membership();
  CO_RETURN_IF_ERROR(*prepared);
  co_return {};
}

Task<Result<ShardMap>> Leader::change_map(MapChange change) {
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  Result<ShardMap> map;
  bool is_changed = false;
  {
    const Semaphore::Permit permit = co_await proposal_mutex_.acquire();
    CO_RETURN_IF_ERROR(check_leading());
    LogState state = make_next_state();
    map = apply_map_change(*state.map, change, state.tail.position.lsn);
    is_changed = map && *map != *state.map;
    if (is_changed) {
      state.map = std::make_shared<const ShardMap>(*map);
      propose(state, MapEntry{*map});
    }
  }
  if (is_changed) {
    CO_RETURN_IF_ERROR(co_await wait_for_commit(replica_->get_last_index()));
    admission_.remove_shard_credits([&map](uint64_t /*channel_id*/, ShardId shard_id) {
      const ShardInfo* shard = map->find_shard(shard_id);
      return shard == nullptr || shard->state == ShardState::kSealed ||
             shard->state == ShardState::kAborted;
    });
  } else {
    CO_RETURN_IF_ERROR(co_await confirm_tail());
  }
  co_return map;
}

Task<Result<bool>> Leader::append_finding(LogFinding finding) {
  constexpr size_t kMaxFindingDistance = 256;
  CO_RETURN_IF_ERROR(validate_finding(finding));
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  uint64_t index = 0;
  {
    CO_ASSIGN_OR_RETURN(const auto permit, co_await acquire_control_permit());
    LogState state = make_next_state();
    const LogPosition previous = std::exchange(*state.tail.last_finding, state.tail.position);
    finding.is_shared = has_failure_through(finding, *state.tail.shared_lsn);
    if (finding_positions_.size() == kMaxFindingDistance) {
      finding_positions_.erase(finding_positions_.begin());
    }
    finding_positions_.push_back(previous);
    FindingEntry entry{previous, finding};
    for (size_t distance = 2; distance <= finding_positions_.size(); distance *= 2) {
      entry.earlier_positions->push_back(finding_positions_[finding_positions_.size() - distance]);
    }
    index = propose(state, std::move(entry));
  }
  CO_RETURN_IF_ERROR(co_await wait_for_commit(index));
  co_return finding.is_shared;
}

Task<Result<LogStatus>> Leader::get_status() {
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  CO_RETURN_IF_ERROR(check_leading());
  co_return *replica_->find_status();
}

Task<Status> Leader::wait_for_entry(uint64_t index, Duration timeout) {
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  if (index <= replica_->get_commit_index()) co_return {};
  if (co_await entry_waiters_.wait_until(index, environment_.runtime.get_time() + timeout))
    co_return {};
  co_return co_await confirm_leadership();
}

// An import by an older release has not told the log on which timeline its backup ends.
Task<Status> Leader::complete_inferred_backup() {
  const auto is_inferred = [](const LogTail& tail) {
    return tail.pending_backup && tail.pending_backup->start_lsn == Lsn{};
  };
  if (!is_inferred(replica_->get_committed_state().tail)) co_return {};
  CO_ASSIGN_OR_RETURN(const auto backup, co_await read_legacy_backup(replica_));
  if (!backup) co_return {};
  {
    const Semaphore::Permit permit = co_await proposal_mutex_.acquire();
    CO_RETURN_IF_ERROR(check_leading());
    if (LogState state = make_next_state(); is_inferred(state.tail)) {
      state.tail.pending_backup = backup;
      propose(state, MembershipEntry{get_voters()});
    }
  }
  co_return co_await wait_for_commit(replica_->get_last_index());
}

Task<Result<WalPosition>> Leader::get_wal_position() {
  CO_RETURN_IF_ERROR(co_await get_status());
  CO_RETURN_IF_ERROR(co_await complete_inferred_backup());
  const LogTail& tail = replica_->get_committed_state().tail;
  co_return WalPosition{tail.cursor,
                        tail.pending_backup,
                        tail.import_lsn != Lsn{},
                        tail.sequence != 0 ? tail.writer_epoch : 0,
                        tail.last_timed_record,
                        tail.backup_end_lsn};
}

Task<Result<EmptyResponse>> Leader::release_entries(ReleaseLogRequest request) {
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  const Semaphore::Permit release_permit = co_await release_mutex_.acquire();
  request.first_index = std::min(request.first_index, replica_->get_commit_index() + 1);
  CO_ASSIGN_OR_RETURN(
      swept_index_,
      co_await release_archive(environment_.archive, request,
                               replica_->get_committed_state().tail.first_index, swept_index_,
                               std::bind_front(&Leader::commit_first_index, this)));
  co_return EmptyResponse{};
}

Task<Result<uint64_t>> Leader::commit_first_index(uint64_t first_index) {
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  if (first_index > replica_->get_commit_index() + 1) {
    co_return make_error(ErrorCode::kInvalidArgument, "first_index={} is beyond commit_index={}",
                         first_index, replica_->get_commit_index());
  }
  {
    const Semaphore::Permit permit = co_await proposal_mutex_.acquire();
    CO_RETURN_IF_ERROR(check_leading());
    if (LogState state = make_next_state(); first_index > state.tail.first_index) {
      if (const auto& files = state.compute_files;
          files && first_index > files->first_needed_index.value_or(first_index)) {
        co_return make_error(ErrorCode::kConflict,
                             "a replication slot needs index={}, below first_index={}",
                             *files->first_needed_index, first_index);
      }
      state.tail.first_index = first_index;
      propose(state, MembershipEntry{get_voters()});
    }
  }
  CO_RETURN_IF_ERROR(co_await wait_for_commit(replica_->get_last_index()));
  co_return replica_->get_committed_state().tail.first_index;
}

}  // namespace pagestore
