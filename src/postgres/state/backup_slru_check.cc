#include "postgres/state/backup_slru_check.h"

#include "postgres/state/slru_segments.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

Status check_page(const fs::path& directory, const Slru& slru, BlockNumber page_number) {
  const fs::path path =
      directory / SlruSegment{slru, page_number / kSlruPagesPerSegment}.get_path();
  const uint64_t required_size = (page_number % kSlruPagesPerSegment + 1) * kPageSize;
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (!error && size >= required_size) return {};
  return make_error(ErrorCode::kCorruption,
                    "{} is missing or too short: {}, but the backup's checkpoint needs size={}",
                    path.string(), error ? error.message() : fmt::format("size={}", size),
                    required_size);
}

// A page is created with its first ID.
Status check_page_of_next_id(const fs::path& directory, const Slru& slru, uint32_t next_id) {
  if (next_id % slru.ids_per_page == 0) return {};
  return check_page(directory, slru, slru.get_page_number(next_id));
}

}  // namespace

Status check_current_slru_pages(const fs::path& directory, const Checkpoint& checkpoint,
                                bool tracks_commit_timestamps) {
  auto next_id = static_cast<uint32_t>(checkpoint.next_transaction_id);
  if (next_id <= kFirstNormalTransactionId) next_id = 0;  // A wraparound skips the special IDs.
  const uint32_t active_id = checkpoint.oldest_active_transaction_id;
  if (active_id != 0 && static_cast<int32_t>(next_id - active_id) > 0) {
    constexpr const Slru& kSlru = kTransactionSlru;
    for (BlockNumber page = kSlru.get_page_number(active_id);
         page != kSlru.get_page_number(next_id); page = (page + 1) % kSlru.get_page_count()) {
      RETURN_IF_ERROR(check_page(directory, kSlru, page));
    }
  }
  RETURN_IF_ERROR(check_page_of_next_id(directory, kTransactionSlru, next_id));
  RETURN_IF_ERROR(check_page_of_next_id(directory, kOffsetSlru, checkpoint.next_multixact_id));
  RETURN_IF_ERROR(check_page_of_next_id(directory, kMemberSlru, checkpoint.next_member_offset));
  if (!tracks_commit_timestamps || checkpoint.oldest_commit_timestamp_id == 0) return {};
  return check_page_of_next_id(directory, kCommitTimestampSlru, next_id);
}

}  // namespace pagestore::postgres
