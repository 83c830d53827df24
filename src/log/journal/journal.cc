// The write path of the journal.
#include "log/journal/journal.h"

#include "base/codec.h"
#include "base/log.h"
#include "base/metrics.h"
#include "base/trace.h"
#include "net/step_monitor.h"

namespace pagestore {
namespace {

Counter& failures = get_counter("log_journal_failures_total", "Journal writes that failed.");
Counter& written_bytes =
    get_counter("log_journal_written_bytes_total", "Bytes written to journals, with padding.");
Counter& written_frames = get_counter("log_journal_frames_total", "Frames written to journals.");

// Keeps the buffers of one write below the kernel's limit of 1,024.
constexpr size_t kMaxFrameRecordCount = 512;
// A release of archived entries takes less, so a journal that recycles its files stays healthy.
constexpr Duration kMaxSpaceWait = 1s;
// Frames wait for a longer write of the end, which bounds the acknowledged frames above it.
constexpr Duration kMaxEndWriteDuration = 100ms;
// The fixed cost of a write is a small part of the cost of more bytes.
constexpr size_t kMaxGroupBytes = 64 * kKiB;
// The minimum interval between frames grows from 0 to its limit between these utilizations.
constexpr uint32_t kMinGroupUtilizationPercent = 35;
constexpr uint32_t kMaxGroupUtilizationPercent = 65;
constexpr Duration kMaxGroupInterval = 2ms;

Duration compute_group_interval(uint32_t utilization_percent) {
  return kMaxGroupInterval *
         (std::clamp(utilization_percent, kMinGroupUtilizationPercent,
                     kMaxGroupUtilizationPercent) -
          kMinGroupUtilizationPercent) /
         (kMaxGroupUtilizationPercent - kMinGroupUtilizationPercent);
}

}  // namespace

Journal::Journal(Runtime& runtime, std::string directory, std::string_view disk_uuid,
                 const LogOptions& options)
    : runtime_(runtime),
      options_(options),
      crc_seed_(compute_crc32c(to_bytes(disk_uuid))),
      end_file_(runtime.get_disk(), directory, crc_seed_),
      growth_signal_(runtime),
      pool_(runtime, std::move(directory), options, growth_signal_, capacity_signal_),
      append_signal_(runtime),
      completion_signal_(runtime) {
  CHECK(options.segment_bytes >= kDirectIoAlignment &&
            options.segment_bytes % kDirectIoAlignment == 0 &&
            options.max_frame_bytes >= kDirectIoAlignment,
        "segment_bytes={} max_frame_bytes={}", options.segment_bytes, options.max_frame_bytes);
}

Journal::Ticket Journal::append(uint64_t key, Buffer metadata, Buffer payload,
                                SyncHandler on_synced) {
  if (pending_.empty()) progress_time_ = runtime_.get_time();
  add_to_group(key, payload.size());
  unsynced_bytes_ += sizeof(PendingRecord) + metadata.size() + payload.size();
  pending_.push_back({.record = {key, std::move(metadata)},
                      .payload = std::move(payload),
                      .on_synced = std::move(on_synced)});
  append_signal_.notify_all();
  return get_last_ticket();
}

// A fast disk is idle at most arrivals, so without a wait each record would cost the loop two
// submissions and two wake-ups. Consecutive records of one key never start a wait, because their
// writer may be waiting for each. See journal/small-appends.md.
void Journal::add_to_group(uint64_t key, size_t byte_count) {
  if (std::exchange(last_key_, key) != key && !group_bytes_ &&
      framed_record_count_ == pending_.size()) {
    const TimePoint now = runtime_.get_time();
    const TimePoint end_time = frame_time_ + compute_group_interval(get_loop_utilization_percent());
    if (now >= end_time) return;
    group_bytes_ = 0;
    group_timer_.start(end_time - now, [this] { end_group(); });
  }
  if (!group_bytes_) return;
  *group_bytes_ += byte_count;
  if (*group_bytes_ >= kMaxGroupBytes) end_group();
}

void Journal::end_group() {
  group_bytes_.reset();
  group_timer_.cancel();
  append_signal_.notify_all();
}

void Journal::flush() {
  while (has_unwritten_data() && is_segment_writable() &&
         frames_.size() < options_.max_concurrent_writes) {
    write_frame();
    runtime_.get_disk().submit_queued();
    completion_signal_.notify_all();
  }
}

Future<bool> Journal::wait_until_synced(Ticket ticket) {
  if (ticket <= synced_ticket_) return make_ready_future(true);
  return sync_waiters_.wait(ticket);
}

std::optional<Journal::ClosedSegment> Journal::find_oldest_closed_segment() const {
  if (segments_.empty()) return std::nullopt;
  const auto& [sequence, segment] = *segments_.begin();
  if (sequence >= synced_end_.sequence) return std::nullopt;
  if (!pending_.empty() && !pending_.front().record.location.empty() &&
      pending_.front().record.location.front().segment_sequence <= sequence) {
    return std::nullopt;
  }
  return ClosedSegment{sequence, {segment.keys.begin(), segment.keys.end()}};
}

void Journal::release_oldest_segment() {
  released_segments_.insert(segments_.extract(segments_.begin()));
  first_live_sequence_ = segments_.begin()->first;
  append_signal_.notify_all();
  capacity_signal_.notify_all();
}

bool Journal::is_healthy() const {
  if (lacks_space() && runtime_.get_time() >= progress_time_ + kMaxSpaceWait) return false;
  if (allocation_start_time_ &&
      runtime_.get_time() >= *allocation_start_time_ + options_.disk_stall_timeout) {
    return false;
  }
  return is_healthy_ && !is_end_write_stalled(options_.disk_stall_timeout) &&
         (pending_.empty() || runtime_.get_time() < progress_time_ + options_.disk_stall_timeout);
}

bool Journal::has_unwritten_data() const {
  // A segment can be released, or its end erased, only after a frame of a later one.
  const bool needs_successor = !segments_.empty() && frames_.empty() &&
                               segments_.begin()->first <= ended_sequence_ &&
                               synced_end_.sequence <= ended_sequence_;
  return needs_successor || (framed_record_count_ < pending_.size() && !group_bytes_) ||
         (!released_segments_.empty() && written_first_live_sequence_ < first_live_sequence_);
}

bool Journal::is_segment_writable() const {
  return file_ != nullptr && sequence_ > ended_sequence_ &&
         write_offset_ < options_.segment_bytes && !should_start_next_segment(write_offset_);
}

// A record that spans two segments takes two consecutive writes.
bool Journal::should_start_next_segment(size_t offset) const {
  const size_t free_bytes = options_.segment_bytes - std::min(offset, options_.segment_bytes);
  if (free_bytes >= options_.segment_bytes / 16 || framed_record_count_ == pending_.size()) {
    return false;
  }
  const PendingRecord& next = pending_[framed_record_count_];
  return next.record.location.empty() && next.payload.size() + kDirectIoAlignment > free_bytes;
}

Task<> Journal::start_writes() {
  while (true) {
    co_await append_signal_.wait();
    flush();
    if (frames_.empty()) completion_signal_.notify_all();
  }
}

// A new segment starts only when the previous one has no write in progress, so that its frames can
// state the previous one's final length.
Task<> Journal::complete_writes() {
  Backoff backoff(runtime_, 10ms, 1s);
  while (true) {
    flush();
    Status status;
    if (!frames_.empty()) {
      status = co_await complete_oldest_frame();
      if (status) backoff.reset();
    } else if (has_unwritten_data()) {
      status = co_await start_segment();
    } else {
      co_await completion_signal_.wait();
    }
    if (status) continue;
    report_failure(status.error());
    is_healthy_ = false;
    co_await abandon_segment();
    co_await backoff.sleep();
  }
}

Task<Status> Journal::complete_oldest_frame() {
  CO_RETURN_IF_ERROR(co_await frames_.front().write);
  while (is_end_write_stalled(kMaxEndWriteDuration)) co_await end_completion_signal_.wait();
  const PendingFrame frame = std::move(frames_.front());
  frames_.pop_front();
  const bool was_covered = synced_end_ == durable_end_;
  complete_frame(frame);
  if (was_covered || is_end_awaited()) end_request_signal_.notify_all();
  co_return {};
}

Task<Status> Journal::start_segment() {
  file_ = nullptr;
  if (!end_file_.is_open() && !end_write_start_time_) {
    const Status status = co_await end_file_.store_end(synced_end_);
    if (!status) pool_.remove_spare_file();  // Frees space for the next attempt.
    CO_RETURN_IF_ERROR(status);
  }
  CO_ASSIGN_OR_RETURN(SegmentFile storage, co_await pool_.take_file());
  file_ = storage.file;
  nonce_ = runtime_.get_random();
  previous_segment_ = synced_end_;
  write_offset_ = durable_offset_ = 0;
  sequence_ = std::max(sequence_, skipped_sequence_);
  segments_.emplace(++sequence_, Segment{.storage = std::move(storage), .nonce = nonce_});
  if (segments_.size() == 1) first_live_sequence_ = sequence_;
  growth_signal_.notify_all();
  co_return {};
}

void Journal::report_failure(const Error& error) {
  failures.Increment();
  if (is_healthy_ && !has_end_write_failed_) log_error("journal_write_failed", {{"error", error}});
}

Task<> Journal::abandon_segment() {
  if (std::exchange(file_, nullptr) == nullptr) co_return;
  for (; !frames_.empty(); frames_.pop_front()) std::ignore = co_await frames_.front().write;
  for (PendingRecord& pending : pending_) {
    pending.framed_bytes = 0;
    pending.record.location.clear();
  }
  framed_record_count_ = 0;
  written_first_live_sequence_ = 0;
  const auto segment = segments_.find(sequence_);
  segment->second.has_failed = true;
  segment->second.storage.add_stale_bytes(sequence_);
  if (durable_offset_ == 0) {
    pool_.remove_file(segment->second.storage);
    segments_.erase(segment);
    capacity_signal_.notify_all();
  }
}

void Journal::write_frame() {
  std::vector<Buffer> payloads;
  std::vector<JournalRecord> records;
  const size_t record_count = fill_frame(payloads, records);
  FrameHeader header{.segment_sequence = sequence_,
                     .segment_nonce = nonce_,
                     .first_live_sequence = first_live_sequence_,
                     .previous_segment = previous_segment_,
                     .offset = static_cast<uint32_t>(write_offset_),
                     .durable_offset = static_cast<uint32_t>(durable_offset_)};
  std::vector<Buffer> parts = encode_frame(header, crc_seed_, payloads, records);
  write_offset_ += header.get_frame_bytes();
  written_first_live_sequence_ = first_live_sequence_;
  frame_time_ = runtime_.get_time();
  frames_.push_back({file_->write_durably(header.offset, std::move(parts)), write_offset_,
                     record_count, first_live_sequence_, header.payload_bytes, frame_time_});
  written_frames.Increment();
  written_bytes.Increment(static_cast<double>(header.get_frame_bytes()));
}

// Metadata is never split. If it alone exceeds the free space, the frame extends the file.
size_t Journal::fill_frame(std::vector<Buffer>& payloads, std::vector<JournalRecord>& records) {
  size_t free_bytes = std::min(options_.segment_bytes - write_offset_, options_.max_frame_bytes) -
                      sizeof(FrameHeader) - kMaxVarintBytes;
  size_t offset = write_offset_ + sizeof(FrameHeader);
  while (framed_record_count_ < pending_.size() && records.size() < kMaxFrameRecordCount) {
    PendingRecord& pending = pending_[framed_record_count_];
    JournalLocation& location = pending.record.location;
    const bool is_first_in_frame = payloads.empty() && records.empty();
    if (!is_first_in_frame && should_start_next_segment(offset)) break;
    const size_t byte_count = std::min(pending.payload.size() - pending.framed_bytes, free_bytes);
    if (byte_count > 0 || location.empty()) {
      location.push_back(
          {sequence_, static_cast<uint32_t>(offset), static_cast<uint32_t>(byte_count)});
    }
    if (byte_count > 0)
      payloads.push_back(pending.payload.get_slice(pending.framed_bytes, byte_count));
    pending.framed_bytes += byte_count;
    offset += byte_count;
    free_bytes -= byte_count;
    if (pending.framed_bytes < pending.payload.size()) break;
    const size_t directory_bytes =
        estimate_directory_bytes(pending.record.metadata.size(), location.size());
    if (directory_bytes > free_bytes && !(is_first_in_frame && byte_count == 0)) break;
    free_bytes -= std::min(free_bytes, directory_bytes);
    records.push_back(pending.record);
    ++framed_record_count_;
  }
  return records.size();
}

void Journal::complete_frame(const PendingFrame& frame) {
  if (!is_healthy_) log_info("journal_write_recovered");
  is_healthy_ = true;
  progress_time_ = runtime_.get_time();
  trace_event(TraceEvent::kFrameSynced, synced_ticket_ + frame.record_count,
              frame.start_time.time_since_epoch().count(), frame.payload_bytes);
  meter_.add_write(frame.payload_bytes, frame.start_time, progress_time_);
  durable_offset_ = frame.end_offset;
  synced_end_ = {sequence_, durable_offset_};
  Segment& current = segments_.at(sequence_);
  current.durable_bytes = durable_offset_;
  if (durable_offset_ >= options_.segment_bytes) {
    current.storage.first_stale_sequence = SegmentFile::kNoStaleBytes;
  }
  flush();  // Before the handlers, which may compute for long.
  for (size_t index = 0; index < frame.record_count; ++index) {
    PendingRecord pending = std::move(pending_.front());
    pending_.pop_front();
    --framed_record_count_;
    if (++synced_ticket_ % (options_.max_entry_count / 16 + 1) == 0) growth_signal_.notify_all();
    unsynced_bytes_ -=
        sizeof(PendingRecord) + pending.record.metadata.size() + pending.payload.size();
    add_key(pending.record);
    if (pending.on_synced) pending.on_synced(synced_ticket_, std::move(pending.record.location));
  }
  sync_waiters_.notify_through(synced_ticket_);
  capacity_signal_.notify_all();
  while (!released_segments_.empty() &&
         released_segments_.begin()->first < frame.first_live_sequence) {
    const uint64_t sequence = released_segments_.begin()->first;
    Segment segment = std::move(released_segments_.extract(released_segments_.begin()).mapped());
    segment.storage.add_stale_bytes(sequence);
    if (segment.has_failed || segment.is_being_erased) {
      pool_.remove_file(std::move(segment.storage));
    } else {
      pool_.recycle_file(std::move(segment.storage));
    }
  }
}

// A record that starts in an unreadable segment is attributed to the next one.
void Journal::add_key(const JournalRecord& record) {
  const auto segment = segments_.lower_bound(record.location.front().segment_sequence);
  if (segment != segments_.end()) segment->second.keys.insert(record.key);
  if (const JournalExtent& last = record.location.back(); last.byte_count > 0) {
    last_payload_sequences_[record.key] = last.segment_sequence;
  }
}

}  // namespace pagestore
