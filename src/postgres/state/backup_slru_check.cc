#include "postgres/state/backup_slru_check.h"

#include <map>

#include "base/blocking_file.h"
#include "base/parse_number.h"
#include "postgres/state/slru_segments.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

struct BackupSlrus {
  decltype(StoredSlruCheck::coverages) coverages;
  fs::path directory;  // Empty after the import.
};

size_t get_coverage_index(const Slru& slru) {
  return static_cast<size_t>(slru.kind) - static_cast<size_t>(kTransactionSlru.kind);
}

SlruCoverage read_coverage(const fs::path& directory, const Slru& slru) {
  std::map<uint32_t, uint64_t> sizes;  // By segment number.
  for (const std::string& name :
       list_file_names(directory / slru.directory).value_or(std::vector<std::string>())) {
    const auto number = parse_number<uint32_t>(name, 16);
    if (!number || *number > (slru.get_page_count() - 1) / kSlruPagesPerSegment) continue;
    std::error_code error;
    const uint64_t size = fs::file_size(directory / slru.directory / name, error);
    if (!error) sizes[*number] = size;
  }
  SlruCoverage coverage{};
  size_t index = 0;
  for (const auto& [number, size] : sizes) {
    const BlockNumber first_page = number * kSlruPagesPerSegment;
    if (coverage[index].end_page != first_page && index + 1 < coverage.size()) {
      coverage[++index].first_page = first_page;
    }
    coverage[index].end_page =
        first_page + std::min<uint64_t>(size / kPageSize, kSlruPagesPerSegment);
  }
  return coverage;
}

Status check_page(const BackupSlrus& backup, const Slru& slru, BlockNumber page_number) {
  for (const SlruPageRange& range : backup.coverages[get_coverage_index(slru)]) {
    if (range.first_page <= page_number && page_number < range.end_page) return {};
  }
  const SlruSegment segment{slru, page_number / kSlruPagesPerSegment};
  const fs::path path = backup.directory / segment.get_path();
  std::string cause = "the base backup lacked the page";
  if (std::error_code error; !backup.directory.empty()) {
    const uint64_t size = fs::file_size(path, error);
    cause = error ? error.message() : fmt::format("size={}", size);
  }
  return make_error(ErrorCode::kCorruption,
                    "{} is missing or too short: {}, but the backup's checkpoint needs size={}",
                    path.string(), cause, (page_number % kSlruPagesPerSegment + 1) * kPageSize);
}

bool is_segment_obsolete(const Slru& slru, uint32_t id, uint32_t oldest_id) {
  return static_cast<int32_t>(oldest_id - id) > 0 &&
         slru.get_page_number(id) / kSlruPagesPerSegment !=
             slru.get_page_number(oldest_id) / kSlruPagesPerSegment;
}

// A page is created with its first ID.
Status check_page_of_next_id(const BackupSlrus& backup, const Slru& slru, uint32_t next_id,
                             uint32_t oldest_id) {
  if (next_id % slru.ids_per_page == 0 || is_segment_obsolete(slru, next_id, oldest_id)) return {};
  return check_page(backup, slru, slru.get_page_number(next_id));
}

// Unlike IDs, the member offsets in use can span more than 2^31, so their order needs both ends.
Status check_page_of_next_member(const BackupSlrus& backup, uint32_t offset, uint32_t oldest_offset,
                                 uint32_t end_offset) {
  const BlockNumber page_number = kMemberSlru.get_page_number(offset);
  const bool is_segment_in_use =
      offset - oldest_offset <= end_offset - oldest_offset ||
      page_number / kSlruPagesPerSegment ==
          kMemberSlru.get_page_number(oldest_offset) / kSlruPagesPerSegment;
  if (offset % kMemberSlru.ids_per_page == 0 || !is_segment_in_use) return {};
  return check_page(backup, kMemberSlru, page_number);
}

Status check_coverages(const BackupSlrus& backup, const Checkpoint& checkpoint,
                       const Checkpoint& later_checkpoint, uint32_t oldest_member_offset,
                       bool tracks_commit_timestamps) {
  auto next_id = static_cast<uint32_t>(checkpoint.next_transaction_id);
  if (next_id <= kFirstNormalTransactionId) next_id = 0;  // A wraparound skips the special IDs.
  const uint32_t oldest_id = later_checkpoint.oldest_transaction.id;
  const uint32_t active_id = checkpoint.oldest_active_transaction_id;
  if (active_id != 0 && static_cast<int32_t>(next_id - active_id) > 0) {
    constexpr const Slru& kSlru = kTransactionSlru;
    for (BlockNumber page = kSlru.get_page_number(active_id);
         page != kSlru.get_page_number(next_id); page = (page + 1) % kSlru.get_page_count()) {
      if (is_segment_obsolete(kSlru, page * kSlru.ids_per_page, oldest_id)) continue;
      RETURN_IF_ERROR(check_page(backup, kSlru, page));
    }
  }
  RETURN_IF_ERROR(check_page_of_next_id(backup, kTransactionSlru, next_id, oldest_id));
  RETURN_IF_ERROR(check_page_of_next_id(backup, kOffsetSlru, checkpoint.next_multixact_id,
                                        later_checkpoint.oldest_multixact.id));
  RETURN_IF_ERROR(check_page_of_next_member(backup, checkpoint.next_member_offset,
                                            oldest_member_offset,
                                            later_checkpoint.next_member_offset));
  if (!tracks_commit_timestamps || checkpoint.oldest_commit_timestamp_id == 0) return {};
  // Most truncations of this SLRU advance only its own oldest ID.
  if (const uint32_t timestamp_id = later_checkpoint.oldest_commit_timestamp_id;
      timestamp_id != 0 && is_segment_obsolete(kCommitTimestampSlru, next_id, timestamp_id)) {
    return {};
  }
  return check_page_of_next_id(backup, kCommitTimestampSlru, next_id, oldest_id);
}

}  // namespace

Status check_current_slru_pages(const fs::path& directory, const Checkpoint& checkpoint,
                                const Checkpoint& later_checkpoint, bool tracks_commit_timestamps) {
  // A checkpoint lacks the oldest member offset. This is an upper bound; a restore has the value.
  const bool has_passed_start =
      static_cast<int32_t>(later_checkpoint.oldest_multixact.id - checkpoint.next_multixact_id) > 0;
  const uint32_t oldest_member_offset =
      (has_passed_start ? later_checkpoint : checkpoint).next_member_offset;
  return check_coverages({make_stored_slru_check(directory, {}).coverages, directory}, checkpoint,
                         later_checkpoint, oldest_member_offset, tracks_commit_timestamps);
}

StoredSlruCheck make_stored_slru_check(const fs::path& directory, Lsn start_lsn) {
  StoredSlruCheck check{.start_lsn = start_lsn};
  for (const Slru& slru : {kTransactionSlru, kOffsetSlru, kMemberSlru, kCommitTimestampSlru}) {
    check.coverages[get_coverage_index(slru)] = read_coverage(directory, slru);
  }
  return check;
}

void record_start_checkpoint(const Checkpoint& checkpoint, Page& control_page) {
  auto check = load<StoredSlruCheck>(&control_page[StoredSlruCheck::kOffset]);
  if (check.start_lsn == Lsn{} || check.start_lsn != checkpoint.redo_lsn) return;
  check.start_checkpoint = checkpoint;
  store(&control_page[StoredSlruCheck::kOffset], check);
}

bool has_stored_slru_check(ByteSpan control_page) {
  return load<StoredSlruCheck>(&control_page[StoredSlruCheck::kOffset]).start_checkpoint.redo_lsn !=
         Lsn{};
}

Status run_stored_slru_check(ByteSpan control_page, uint32_t oldest_member_offset,
                             bool tracks_commit_timestamps) {
  const auto check = load<StoredSlruCheck>(&control_page[StoredSlruCheck::kOffset]);
  const Checkpoint later = load<ControlState>(control_page.data()).checkpoint;
  // The backup's IDs have been frozen, and no longer compare as older.
  if (later.next_transaction_id >= check.start_checkpoint.next_transaction_id + (1U << 31))
    return {};
  return check_coverages({check.coverages}, check.start_checkpoint, later, oldest_member_offset,
                         tracks_commit_timestamps);
}

}  // namespace pagestore::postgres
