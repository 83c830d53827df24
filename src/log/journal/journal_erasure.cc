// Finds and erases the bytes of the journal's files that belong to no live record.
#include "base/log.h"
#include "log/journal/journal.h"

namespace pagestore {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

std::vector<uint64_t> Journal::list_payload_keys() const {
  std::vector<uint64_t> keys;
  keys.reserve(last_payload_sequences_.size());
  for (const auto& [key, sequence] : last_payload_sequences_) keys.push_back(key);
  return keys;
}

uint64_t Journal::take_last_payload_sequence(uint64_t key) {
  return last_payload_sequences_.extract(key).mapped();
}

bool Journal::has_segment_up_to(uint64_t sequence) const {
  const auto& oldest = released_segments_.empty() ? segments_ : released_segments_;
  return !oldest.empty() && oldest.begin()->first <= sequence;
}

// Files move between the pool and the segments meanwhile, so each step examines all of them again.
Task<> Journal::erase_unused_bytes(uint64_t last_sequence) {
  const auto is_stale = [last_sequence](const auto& entry) {
    return entry.second.storage.first_stale_sequence <= last_sequence;
  };
  while (true) {
    co_await pool_.erase_spare_files(last_sequence);
    if (const auto stale = std::ranges::find_if(segments_, is_stale); stale != segments_.end()) {
      co_await erase_segment_end(stale->first);
    } else if (std::ranges::any_of(released_segments_, is_stale)) {
      co_await sleep_for(runtime_, kPollInterval);
    } else {
      co_return;
    }
  }
}

// Makes one step: ends the segment, zeroes the rest of its file, or asks for its release.
Task<> Journal::erase_segment_end(uint64_t sequence) {
  Segment& segment = segments_.at(sequence);
  // Without a durable frame, only a torn one identifies the segment to a recovery.
  const bool needs_release =
      segment.has_failed || (sequence <= replayed_sequence_ && segment.durable_bytes == 0);
  if (needs_release) close_segments(sequence);
  end_segments(sequence);
  if (needs_release || sequence >= synced_end_.sequence) {
    co_await sleep_for(runtime_, kPollInterval);
    co_return;
  }
  segment.is_being_erased = true;
  const Status status = co_await pool_.erase_content(segment.storage.file, segment.durable_bytes);
  const auto live = segments_.find(sequence);
  if (live == segments_.end()) co_return;
  live->second.is_being_erased = false;
  if (status) {
    live->second.storage.first_stale_sequence = SegmentFile::kNoStaleBytes;
  } else {
    log_warning("journal_erasure_failed", {{"error", status.error()}});
    live->second.has_failed = true;
  }
}

}  // namespace pagestore
