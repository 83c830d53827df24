#include "log/journal/segment_reader.h"

#include <algorithm>

namespace pagestore {
namespace {

// Random read errors of any probability make a block look bad with a probability below 2^-30.
constexpr int kAttemptCount = 16;
constexpr Duration kRetryDelay = 100ms;

Task<Result<std::optional<uint64_t>>> find_readable_offset(File& file) {
  CO_ASSIGN_OR_RETURN(const uint64_t file_bytes, co_await file.get_size());
  // The distance doubles, because each read of a failed device can take seconds.
  for (uint64_t offset = 0; offset < file_bytes; offset = 2 * offset + kDirectIoAlignment) {
    if (co_await file.read(offset, kDirectIoAlignment)) co_return offset;
  }
  co_return std::nullopt;
}

Task<bool> is_only_file_unreadable(Scheduler& scheduler, File& file, File& reference_file) {
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (attempt > 0) co_await sleep_for(scheduler, kRetryDelay);
    const auto offset = co_await find_readable_offset(file);
    if (!offset || offset->has_value()) co_return false;
    if (!co_await reference_file.read(0, kDirectIoAlignment)) co_return false;
  }
  co_return true;
}

}  // namespace

Task<Result<SegmentContent>> read_segment(Scheduler& scheduler, File& file, uint64_t offset,
                                          size_t byte_count, std::shared_ptr<File> reference_file) {
  const Result<Buffer> content = co_await file.read(offset, byte_count);
  if (content) co_return SegmentContent{*content};
  if (content.error().code != ErrorCode::kIoError) co_return Failure(content.error());
  CO_ASSIGN_OR_RETURN(const auto readable_offset, co_await find_readable_offset(file));
  Bytes bytes(byte_count);
  std::ranges::fill(bytes, 0);
  if (!readable_offset) {
    if (!reference_file || !co_await is_only_file_unreadable(scheduler, file, *reference_file)) {
      co_return Failure(content.error());
    }
    co_return SegmentContent{
        .bytes = std::move(bytes), .has_bad_block = true, .is_file_unreadable = true};
  }
  std::vector<size_t> unread_offsets;  // Within bytes.
  for (size_t block_offset = 0; block_offset < byte_count; block_offset += kDirectIoAlignment) {
    unread_offsets.push_back(block_offset);
  }
  for (int attempt = 0; attempt < kAttemptCount && !unread_offsets.empty(); ++attempt) {
    if (attempt > 0) co_await sleep_for(scheduler, kRetryDelay);
    for (const size_t block_offset : std::exchange(unread_offsets, {})) {
      if (const auto block = co_await file.read(offset + block_offset, kDirectIoAlignment)) {
        std::ranges::copy(ByteSpan(*block), bytes.data() + block_offset);
      } else {
        unread_offsets.push_back(block_offset);
        CO_RETURN_IF_ERROR(co_await file.read(*readable_offset, kDirectIoAlignment));
      }
    }
  }
  co_return SegmentContent{std::move(bytes), !unread_offsets.empty()};
}

Task<Result<Buffer>> read_first_block(Scheduler& scheduler, File& file,
                                      std::vector<std::shared_ptr<File>> reference_files) {
  for (int attempt = 1;; ++attempt) {
    Result<Buffer> block = co_await file.read(0, kDirectIoAlignment);
    if (block) co_return block;
    bool is_disk_readable = reference_files.empty();
    for (size_t index = 0; index < reference_files.size() && !is_disk_readable; ++index) {
      is_disk_readable = (co_await reference_files[index]->read(0, kDirectIoAlignment)).has_value();
    }
    if (!is_disk_readable) co_return block;
    if (attempt == kAttemptCount) {
      co_return Failure(Error{ErrorCode::kCorruption, block.error().message});
    }
    co_await sleep_for(scheduler, kRetryDelay);
  }
}

}  // namespace pagestore
