#include "log/archive/oldest_tail_file.h"

#include "metadata/record_file.h"

namespace pagestore {
namespace {

// Keeps the result of any clock error within the range of TimePoint.
constexpr int64_t kMaxAgeMs = std::chrono::days(365) / 1ms;

struct OldestTailRecord {
  static constexpr Format kFormat{"PSOT", 1};

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t commit_index = 0;
  uint64_t start_unix_time_ms = 0;
};

}  // namespace

Task<> OldestTailFile::load_tail() {
  const std::optional<OldestTailRecord> record =
      (co_await load_record_file<OldestTailRecord>(runtime_.get_disk(), path_))
          .value_or(std::nullopt);
  if (!record) co_return;
  const auto age_ms =
      static_cast<int64_t>(runtime_.get_unix_time_ms() - record->start_unix_time_ms);
  tail_ = {record->database_id, record->commit_index,
           runtime_.get_time() - std::clamp<int64_t>(age_ms, 0, kMaxAgeMs) * 1ms};
}

void OldestTailFile::set_tail(const OldestTail& tail) {
  if (tail.database_id != tail_.database_id || tail.start_time != tail_.start_time) {
    tail_ = tail;
    has_unstored_change_ = true;
  }
  if (has_unstored_change_ && tasks_.get_task_count() == 0) tasks_.spawn(store_changes());
}

// After a failure, the next set_tail starts over.
Task<> OldestTailFile::store_changes() {
  while (std::exchange(has_unstored_change_, false)) {
    const uint64_t age_ms = (runtime_.get_time() - tail_.start_time) / 1ms;
    const OldestTailRecord record{tail_.database_id, tail_.commit_index,
                                  runtime_.get_unix_time_ms() - age_ms};
    if (co_await store_record_file(runtime_.get_disk(), path_, record)) continue;
    has_unstored_change_ = true;
    break;
  }
}

}  // namespace pagestore
