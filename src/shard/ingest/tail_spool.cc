#include "shard/ingest/tail_spool.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "base/test_hook.h"
#include "metadata/position_file.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// An entry can be one read of the log server's disk.
constexpr uint64_t kEntryCostBytes = 8 * kKiB;
// The replay costs at which a shard gets a file, and a further block. The short tails of idle
// databases get none while memory suffices.
constexpr uint64_t kMinFileCostBytes = 512 * kKiB;
constexpr uint64_t kMinBlockCostBytes = 256 * kKiB;
constexpr uint64_t kMinUrgentBlockCostBytes = 32 * kKiB;
constexpr Duration kWriteInterval = 500ms;
constexpr Duration kSweepInterval = 10s;
// A shard with more unwritten bytes flushes often, and its spool would double its disk writes.
constexpr size_t kMaxBlockBytes = 2 * kMiB;
constexpr Duration kSuspensionDuration = 30s;
constexpr size_t kMaxFileBytes = 32 * kMiB;
constexpr size_t kMaxConcurrentFileCount = 4;
constexpr size_t kReplayedBytesPerYield = 32 * kKiB;
constexpr size_t kMaxInspectionsPerSweep = 256;
constexpr Duration kFullDiskSuspensionDuration = 5min;
constexpr size_t kTailsPerYield = 256;
// Such tails are written when memory is short, whatever their cost. Dropping one would leave a gap,
// which makes all later frames of its shard useless.
constexpr Duration kInactivityDuration = 5s;
constexpr Duration kHistoryPollInterval = 125ms;
constexpr Duration kHistoryTimeout = 1s;

Counter& written_bytes =
    get_counter("shard_spool_written_bytes_total", "Bytes of frames written to the tail spool");
Counter& replayed_bytes = get_counter("shard_spool_replayed_bytes_total",
                                      "Bytes of the tail spool read by replicas that opened");

// A file is a sequence of blocks, each after its length as a uint32_t.
struct SpoolBlock {
  static constexpr Format kFormat{"PSTS", 1};

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  HistoryPosition history_position;  // Later than the commit of each frame.
  std::vector<TailSpool::Frame> frames;
};

std::optional<TailSpool::Key> parse_file_name(const std::string& name) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(name, '-');
  std::underlying_type_t<DatabaseId> database_id = 0;
  std::underlying_type_t<ShardId> shard_id = 0;
  if (!absl::SimpleAtoi(parts.first, &database_id) || !absl::SimpleAtoi(parts.second, &shard_id)) {
    return std::nullopt;
  }
  return TailSpool::Key{DatabaseId{database_id}, ShardId{shard_id}};
}

// Includes the spare capacity of the vector.
size_t count_frame_bytes(const Buffer& pieces) {
  return 2 * sizeof(TailSpool::Frame) + pieces.size();
}

}  // namespace

uint64_t compute_replay_cost(const LogPosition& from, const LogPosition& to) {
  return (from.lsn != Lsn{} ? to.lsn - from.lsn : 0) + (to.index - from.index) * kEntryCostBytes;
}

void TailSpool::Tail::record_written_frames(const std::vector<Frame>& frames) {
  for (const Frame& frame : frames) {
    if (written_end.index == 0) first_index = frame.from.index;
    if (frame.from != written_end) contiguous_index = frame.from.index;
    written_end = frame.to;
    written_cost_bytes += compute_replay_cost(frame.from, frame.to);
  }
}

TailSpool::TailSpool(const WorkerContext& context, size_t max_memory_bytes, uint64_t max_disk_bytes,
                     PointerIndexGetter get_pointer_index)
    : context_(context),
      directory_(context.data_directory + "/tail-spool"),
      max_memory_bytes_(max_memory_bytes),
      max_disk_bytes_(max_disk_bytes),
      max_file_bytes_(std::min(kMaxFileBytes, max_memory_bytes / kMaxConcurrentFileCount)),
      get_pointer_index_(std::move(get_pointer_index)),
      read_permits_(context.runtime, kMaxConcurrentFileCount) {}

std::string TailSpool::get_path(const Key& key) const {
  return fmt::format("{}/{}-{}", directory_, key.first, key.second);
}

Task<> TailSpool::open_directory() {
  if (is_test_hook_active("defect.shard.skip_tail_spool")) co_return;
  if (const Status status = co_await adopt_files(); !status) {
    co_return log_warning("tail_spool_unavailable", {{"error", status.error()}});
  }
  is_open_ = true;
  tasks_.spawn(run_writes());
  tasks_.spawn(run_sweeps());
}

Task<Status> TailSpool::adopt_files() {
  Disk& disk = context_.runtime.get_disk();
  const Result<std::vector<std::string>> names = co_await disk.list_directory(directory_);
  if (!names && names.error().code == ErrorCode::kNotFound) co_return {};
  if (!names) co_return Failure(names.error());
  const bool is_current = co_await is_history_current();
  for (const std::string& name : *names) {
    const std::optional<Key> key = parse_file_name(name);
    if (key && is_current) tails_[*key].has_file = true;
    if (key && !is_current) CO_RETURN_IF_ERROR(co_await disk.remove(get_path(*key)));
  }
  if (is_current) co_return {};
  // The next history position would validate a file that returns after a power loss.
  co_return co_await disk.sync_directory(directory_);
}

Task<bool> TailSpool::is_history_current() {
  const auto position = co_await load_position_file(context_.runtime.get_disk(), directory_);
  if (!position || !*position) co_return false;
  for (Backoff backoff(context_.runtime, 20ms, 1s);; co_await backoff.sleep()) {
    const auto current = co_await check_history(context_.metadata_store, **position, directory_);
    if (current) record_verified_position(**position);
    if (current || !is_transient(current.error().code)) co_return current.has_value();
  }
}

// Also returns false if etcd is needed and does not answer.
Task<bool> TailSpool::is_in_history(HistoryPosition position) {
  const auto entry = verified_transaction_counts_.find({position.term, position.term_id});
  if (entry != verified_transaction_counts_.end() && position.transaction_count <= entry->second) {
    co_return true;
  }
  const auto current = co_await check_history(context_.metadata_store, position, directory_);
  if (current) record_verified_position(position);
  co_return current.has_value();
}

void TailSpool::record_verified_position(const HistoryPosition& position) {
  uint64_t& transaction_count = verified_transaction_counts_[{position.term, position.term_id}];
  transaction_count = std::max<uint64_t>(transaction_count, position.transaction_count);
}

// Stores a transaction that the controller commits after this call has started. A copy of the
// cluster that has it therefore has every frame that was added before the call.
Task<Status> TailSpool::store_history_position() {
  Runtime& runtime = context_.runtime;
  const auto load_position = [this] { return check_history(context_.metadata_store, {}, ""); };
  CO_ASSIGN_OR_RETURN(const HistoryPosition first, co_await load_position());
  const TimePoint deadline = runtime.get_time() + kHistoryTimeout;
  while (runtime.get_time() < deadline) {
    co_await sleep_for(runtime, kHistoryPollInterval);
    CO_ASSIGN_OR_RETURN(const HistoryPosition position, co_await load_position());
    if (position == first) continue;
    record_verified_position(position);
    stored_position_ = position;
    if (disk_bytes_ == 0) {
      CO_RETURN_IF_ERROR(co_await runtime.get_disk().create_directories(directory_));
    }
    co_return co_await store_position_file(runtime.get_disk(), directory_, position);
  }
  co_return make_error(ErrorCode::kUnavailable, "no controller has written to etcd");
}

void TailSpool::add_frame(const Key& key, const StreamFrame& frame, const Buffer& pieces,
                          uint64_t map_version) {
  // The gap makes a replay take a finding from the log.
  if (!is_open_ || frame.finding || frame.to == frame.from) return;
  const TimePoint now = context_.runtime.get_time();
  if (now < write_resume_time_) return;
  Tail& tail = tails_[key];
  if (now < tail.resume_time || frame.to.index <= tail.written_end.index) return;
  std::vector<Frame>& frames = tail.unwritten_frames;
  const size_t byte_count = count_frame_bytes(pieces);
  if (pieces.empty() && !frames.empty() && frames.back().pieces.empty() &&
      frames.back().to == frame.from && frame.from.index > tail.selected_index &&
      frames.back().map_version == map_version) {
    frames.back().to = frame.to;
  } else if (tail.unwritten_bytes + byte_count > kMaxBlockBytes ||
             unwritten_bytes_ + byte_count > max_memory_bytes_) {
    take_unwritten_frames(tail);
    tail.resume_time = now + kSuspensionDuration;
    return;
  } else {
    // pieces shares the storage of a whole read from the channel.
    frames.push_back({frame.from, frame.to, map_version, Buffer::copy_from(pieces)});
    tail.unwritten_bytes += byte_count;
    unwritten_bytes_ += byte_count;
  }
  tail.last_frame_time = now;
  tail.unwritten_cost_bytes += std::max(compute_replay_cost(frame.from, frame.to), pieces.size());
  if ((tail.reaches_cost(kMinFileCostBytes, kMinBlockCostBytes) || is_under_memory_pressure()) &&
      !std::exchange(is_write_due_, true)) {
    write_signal_.notify_all();
  }
}

std::vector<TailSpool::Frame> TailSpool::take_unwritten_frames(Tail& tail, uint64_t last_index) {
  std::vector<Frame> taken;
  tail.unwritten_cost_bytes = 0;
  for (Frame& frame : std::exchange(tail.unwritten_frames, {})) {
    if (frame.to.index > last_index) {
      tail.unwritten_cost_bytes += compute_replay_cost(frame.from, frame.to);
      tail.unwritten_frames.push_back(std::move(frame));
      continue;
    }
    const size_t byte_count = count_frame_bytes(frame.pieces);
    tail.unwritten_bytes -= byte_count;
    unwritten_bytes_ -= byte_count;
    taken.push_back(std::move(frame));
  }
  return taken;
}

void TailSpool::release_shard(const Key& key) {
  const auto entry = tails_.find(key);
  if (entry == tails_.end()) return;
  Tail& tail = entry->second;
  take_unwritten_frames(tail);
  if (!tail.has_file) {
    tails_.erase(entry);
  } else if (tail.file_bytes > 0 && tail.written_cost_bytes < kMinFileCostBytes) {
    reset_file_state(tail);
    tail.is_discarded = true;  // The next sweep removes the file.
  }
}

void TailSpool::discard_shard(const Key& key) {
  release_shard(key);
  if (!has_file(key)) return;
  tails_.at(key).is_discarded = true;
  tasks_.spawn(remove_obsolete_files());
}

void TailSpool::record_append_failures(uint64_t failure_count) {
  if (std::exchange(append_failure_count_, failure_count) == failure_count) return;
  const TimePoint now = context_.runtime.get_time();
  if (now < std::exchange(write_resume_time_, now + kFullDiskSuspensionDuration)) return;
  for (auto& [key, tail] : tails_) {
    take_unwritten_frames(tail);
    tail.is_discarded = tail.has_file;
  }
  tasks_.spawn(remove_obsolete_files());
}

bool TailSpool::has_file(const Key& key) const {
  const auto entry = tails_.find(key);
  return entry != tails_.end() && entry->second.has_file && !entry->second.is_discarded;
}

LogPosition TailSpool::get_written_end(const Key& key, const LogPosition& start) const {
  if (!has_file(key)) return start;
  const Tail& tail = tails_.at(key);
  const bool is_continued =
      tail.contiguous_index <= start.index && start.index < tail.written_end.index;
  return is_continued ? tail.written_end : start;
}

Task<> TailSpool::run_writes() {
  while (true) {
    while (!std::exchange(is_write_due_, false)) co_await write_signal_.wait();
    if (is_under_memory_pressure()) {
      co_await write_tails(kMinFileCostBytes, kMinUrgentBlockCostBytes,
                           context_.runtime.get_time() - kInactivityDuration);
    } else {
      co_await write_tails(kMinFileCostBytes, kMinBlockCostBytes);
    }
    co_await sleep_for(context_.runtime, kWriteInterval);
  }
}

Task<> TailSpool::write_all_tails() {
  return write_tails(kMinBlockCostBytes, kMinUrgentBlockCostBytes);
}

Task<> TailSpool::write_tails(uint64_t min_file_cost_bytes, uint64_t min_block_cost_bytes,
                              TimePoint inactivity_time) {
  const Semaphore::Permit permit = co_await write_mutex_.acquire();
  std::vector<std::pair<Key, uint64_t>> last_indexes;
  for (auto& [key, tail] : tails_) {
    if (tail.reaches_cost(min_file_cost_bytes, min_block_cost_bytes) ||
        (!tail.unwritten_frames.empty() && tail.last_frame_time < inactivity_time)) {
      tail.selected_index = tail.unwritten_frames.back().to.index;
      last_indexes.emplace_back(key, tail.selected_index);
    }
  }
  if (last_indexes.empty() || !co_await store_history_position()) co_return;
  const Status status = co_await run_concurrently(
      context_.runtime, last_indexes.size(), kMaxConcurrentFileCount, [&](size_t index) {
        return write_tail(last_indexes[index].first, last_indexes[index].second);
      });
  if (!status) log_debug("tail_spool_write_failed", {{"error", status.error()}});
}

// Appends the frames up to last_index. Rewrites a file whose first frames have been published.
Task<Status> TailSpool::write_tail(Key key, uint64_t last_index) {
  if (tails_[key].is_discarded) co_await remove_file(key);
  std::vector<Frame> frames = take_unwritten_frames(tails_[key], last_index);
  const uint64_t pointer_index = get_pointer_index_(key).value_or(last_index);
  if (const Tail& tail = tails_[key]; tail.has_file && tail.first_index < pointer_index) {
    if (pointer_index < tail.written_end.index) {
      const FileContent content = co_await read_file(key);
      frames.insert(frames.begin(), content.frames.begin(), content.frames.end());
    }
    if (!has_file(key)) co_return {};
    co_await remove_file(key);
  }
  std::erase_if(frames, [&](const Frame& frame) { return frame.to.index <= pointer_index; });
  if (frames.empty()) co_return {};
  const auto block = std::make_shared<const SpoolBlock>(key.first, key.second, stored_position_,
                                                        std::move(frames));
  const auto encode_block = [block] { return encode_versioned(SpoolBlock::kFormat, *block); };
  const Buffer bytes = co_await run_offloaded(context_.runtime, encode_block);
  const auto length = static_cast<uint32_t>(bytes.size());
  const uint64_t offset = tails_[key].file_bytes;
  const uint64_t end_offset = offset + sizeof(length) + length;
  if (end_offset > max_file_bytes_ || disk_bytes_ + length > max_disk_bytes_) co_return {};
  tails_[key].has_file = true;
  CO_ASSIGN_OR_RETURN(const auto file, co_await context_.runtime.get_disk().open(
                                           get_path(key), {.creates_file = true}));
  Bytes header(sizeof(length));
  store(header.data(), length);
  std::vector<Buffer> buffers{Buffer(std::move(header)), bytes};
  CO_RETURN_IF_ERROR(co_await file->write(offset, std::move(buffers)));
  Tail& tail = tails_[key];
  tail.record_written_frames(block->frames);
  tail.first_index = std::max(tail.first_index, pointer_index);
  disk_bytes_ += end_offset - std::exchange(tail.file_bytes, end_offset);
  written_bytes.Increment(length);
  co_return {};
}

Task<TailSpool::FileContent> TailSpool::read_unverified_file(Key key) {
  const auto file = co_await context_.runtime.get_disk().open(get_path(key), {});
  if (!file) co_return {};
  const uint64_t size = (co_await (*file)->get_size()).value_or(0);
  const Buffer bytes =
      (co_await (*file)->read(0, std::min<uint64_t>(size, max_file_bytes_))).value_or(Buffer());
  FileContent content =
      co_await run_offloaded(context_.runtime, std::bind_front(decode_file, key, bytes));
  content.file_bytes = size;
  co_return content;
}

Task<TailSpool::FileContent> TailSpool::read_file(Key key) {
  FileContent content = co_await read_unverified_file(key);
  // After a rollback of single files, the directory's position does not cover every block.
  for (const HistoryPosition& position : std::views::reverse(content.history_positions)) {
    if (!co_await is_in_history(position)) co_return {};
  }
  co_return content;
}

TailSpool::FileContent TailSpool::decode_file(const Key& key, const Buffer& bytes) {
  FileContent content;
  while (content.intact_bytes + sizeof(uint32_t) <= bytes.size()) {
    const auto length = load<uint32_t>(bytes.data() + content.intact_bytes);
    const size_t offset = content.intact_bytes + sizeof(length);
    if (length > bytes.size() - offset) break;
    auto block = decode_versioned<SpoolBlock>(SpoolBlock::kFormat, bytes.get_slice(offset, length));
    if (!block || Key(block->database_id, block->shard_id) != key) break;
    std::ranges::move(block->frames, std::back_inserter(content.frames));
    content.history_positions.push_back(block->history_position);
    content.intact_bytes = offset + length;
  }
  return content;
}

Task<> TailSpool::replay_frames(Key key, FrameConsumer consume) {
  const Semaphore::Permit permit = co_await read_permits_.acquire();
  const FileContent content = co_await read_file(key);
  if (!has_file(key)) co_return;
  Tail& tail = tails_.at(key);
  reset_file_state(tail);
  tail.record_written_frames(content.frames);
  tail.file_bytes = content.intact_bytes;
  disk_bytes_ += content.intact_bytes;
  replayed_bytes.Increment(static_cast<double>(content.intact_bytes));
  size_t step_bytes = 0;
  LogPosition position;
  for (const Frame& frame : content.frames) {
    position = consume(frame);
    step_bytes += frame.pieces.size();
    if (step_bytes < kReplayedBytesPerYield) continue;
    step_bytes = 0;
    co_await yield_to_io(context_.runtime);
  }
  if (!has_file(key)) co_return;
  // The stream's frames are appended from here, which closes a gap for the next replay.
  Tail& replayed_tail = tails_.at(key);
  replayed_tail.contiguous_index = replayed_tail.first_index;
  replayed_tail.written_end = position;
}

void TailSpool::reset_file_state(Tail& tail) {
  disk_bytes_ -= std::exchange(tail.file_bytes, 0) + std::exchange(tail.adopted_bytes, 0);
  tail.adopted_end_index.reset();
  tail.first_index = tail.contiguous_index = tail.written_cost_bytes = 0;
  tail.written_end = {};
}

// A file that cannot be removed is overwritten from its start, or found by the next process.
Task<> TailSpool::remove_file(Key key) {
  Tail& tail = tails_[key];
  reset_file_state(tail);
  tail.has_file = tail.is_discarded = false;
  std::ignore = co_await context_.runtime.get_disk().remove(get_path(key));
}

// The replica of such a file may stay closed.
Task<> TailSpool::inspect_adopted_files() {
  std::vector<Key> keys;
  for (const auto& [key, tail] : tails_) {
    if (tail.needs_inspection() && keys.size() < kMaxInspectionsPerSweep) keys.push_back(key);
  }
  for (const Key& key : keys) {
    const Semaphore::Permit permit = co_await read_permits_.acquire();
    const FileContent content = co_await read_unverified_file(key);
    const auto entry = tails_.find(key);
    if (entry == tails_.end() || !entry->second.needs_inspection()) continue;
    entry->second.adopted_end_index = content.frames.empty() ? 0 : content.frames.back().to.index;
    entry->second.adopted_bytes = content.file_bytes;
    disk_bytes_ += content.file_bytes;
  }
}

Task<> TailSpool::remove_obsolete_files() {
  const Semaphore::Permit permit = co_await write_mutex_.acquire();
  size_t visited_count = 0;
  for (auto entry = tails_.begin(); entry != tails_.end();) {
    const Key key = entry->first;
    if (const Tail& tail = entry->second; tail.has_file) {
      const std::optional<uint64_t> pointer_index = get_pointer_index_(key);
      const std::optional<uint64_t> end_index =
          tail.written_end.index != 0 ? tail.written_end.index : tail.adopted_end_index;
      if (tail.is_discarded || !pointer_index || (end_index && *end_index <= *pointer_index)) {
        co_await remove_file(key);
        if (tails_[key].unwritten_frames.empty()) tails_.erase(key);
      }
    }
    if (++visited_count % kTailsPerYield == 0) co_await yield_to_io(context_.runtime);
    entry = tails_.upper_bound(key);
  }
}

Task<> TailSpool::run_sweeps() {
  while (true) {
    co_await sleep_for(context_.runtime, kSweepInterval);
    co_await inspect_adopted_files();
    co_await remove_obsolete_files();
  }
}

}  // namespace pagestore
