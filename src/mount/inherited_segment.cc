#include "mount/inherited_segment.h"

#include <algorithm>

#include "base/log.h"

namespace pagestore::mount {
namespace {

// After the source was unreachable, fetches fail at once for this time. The waiters of that fetch,
// and the kernel's retry of a failed read, would otherwise each wait for another timeout.
constexpr std::chrono::milliseconds kFailureCacheDuration{500};

constexpr uint64_t kMinSequentialBlockCount = 16;
constexpr uint64_t kReadAheadFactor = 4;
constexpr uint64_t kMaxReadAheadBlockCount = 64 * kMiB / kPageSize;

}  // namespace

InheritedSegment::InheritedSegment(const SegmentOrigin& origin, const PageSource& source,
                                   BitmapFile& bitmap_file)
    : origin_(origin),
      source_(source),
      bitmap_file_(&bitmap_file),
      bitmap_(origin.get_bitmap_size()),
      is_block_in_flight_(origin.block_count),
      is_chunk_planned_(origin.block_count / kMaxBlocksPerFetch + 1) {}

SystemResult<std::shared_ptr<InheritedSegment>> InheritedSegment::load(const SegmentOrigin& origin,
                                                                       const PageSource& source,
                                                                       BitmapFile& bitmap_file,
                                                                       LocalFile& file) {
  std::shared_ptr<InheritedSegment> segment(new InheritedSegment(origin, source, bitmap_file));
  if (const auto error = bitmap_file.load_bitmap(origin.bitmap_offset, segment->bitmap_)) {
    return tl::unexpected(error);
  }
  const SystemResult<uint64_t> size = file.get_size();
  if (!size) return tl::unexpected(size.error());
  if (*size < origin.block_count * kPageSize) {
    // Completes a truncation that a crash has interrupted.
    if (const auto error = segment->set_size(file, *size)) return tl::unexpected(error);
  }
  return segment;
}

std::error_code InheritedSegment::fetch_blocks(LocalFile& file, BlockRange range) {
  range.end = std::min<uint64_t>(range.end, origin_.block_count);
  std::unique_lock lock(state_mutex_);
  while (range.first < range.end && !sync_error_) {
    if (is_local(range.first)) {
      ++range.first;
      continue;
    }
    if (is_block_in_flight_[range.first]) {
      fetch_finished_.wait(lock);
      continue;
    }
    if (std::chrono::steady_clock::now() < next_fetch_time_) {
      return make_error_code(std::errc::io_error);
    }
    BlockRange run{range.first, range.first};
    while (run.end < std::min(range.end, run.first + kMaxBlocksPerFetch) && !is_local(run.end) &&
           !is_block_in_flight_[run.end]) {
      is_block_in_flight_[run.end++] = true;
    }
    lock.unlock();
    const std::error_code error = fetch_run(file, run);
    lock.lock();
    std::fill_n(is_block_in_flight_.begin() + run.first, run.end - run.first, false);
    fetch_finished_.notify_all();
    if (error) return error;
  }
  return sync_error_;
}

std::error_code InheritedSegment::fetch_run(LocalFile& file, BlockRange run) {
  PageKey first_key = origin_.first_key;
  first_key.block += run.first;
  const BlockNumber block_count = run.end - run.first;
  const Result<Bytes> pages = source_(first_key, block_count);
  if (!pages) {
    log_warning("fetch_failed",
                {{"first_key", first_key}, {"block_count", block_count}, {"error", pages.error()}});
    if (is_transient(pages.error().code)) {
      const std::lock_guard lock(state_mutex_);
      next_fetch_time_ = std::chrono::steady_clock::now() + kFailureCacheDuration;
    }
    return make_error_code(std::errc::io_error);
  }
  CHECK(pages->size() == block_count * kPageSize);

  // Skips the blocks that were written or truncated during the fetch.
  const std::lock_guard write_lock(write_mutex_);
  for (uint64_t first = run.first, end = 0; first < run.end; first = end + 1) {
    for (end = first; end < run.end && !is_local(end);) ++end;
    const ByteSpan bytes =
        ByteSpan(*pages).subspan((first - run.first) * kPageSize, (end - first) * kPageSize);
    if (const auto error = file.write_at(first * kPageSize, bytes)) return error;
  }
  mark_local(run);
  return {};
}

std::error_code InheritedSegment::fetch_partial_block(LocalFile& file, uint64_t boundary_offset) {
  return fetch_blocks(file, BlockRange::cover_bytes(boundary_offset, 0));
}

bool InheritedSegment::mark_local(BlockRange range) {
  const std::lock_guard lock(state_mutex_);
  bool has_changed = false;
  for (uint64_t block = range.first; block < range.end && block < origin_.block_count; ++block) {
    has_changed |= !is_local(block);
    bitmap_[block / 8] |= 1 << block % 8;
  }
  has_unsynced_bits_ |= has_changed;
  return has_changed;
}

std::error_code InheritedSegment::write_at(LocalFile& file, uint64_t offset, ByteSpan bytes) {
  if (const auto error = fetch_partial_block(file, offset)) return error;
  if (const auto error = fetch_partial_block(file, offset + bytes.size())) return error;
  const std::lock_guard write_lock(write_mutex_);
  if (const auto error = file.write_at(offset, bytes)) return error;
  mark_local(BlockRange::cover_bytes(offset, bytes.size()));
  return {};
}

std::error_code InheritedSegment::set_size(LocalFile& file, uint64_t size) {
  if (const auto error = fetch_partial_block(file, size)) return error;
  if (size % kPageSize != 0) {
    // After a crash, a fetch of the last block would extend the file.
    if (const auto error = sync_data(file)) return error;
  }
  const std::lock_guard write_lock(write_mutex_);
  if (const auto error = file.set_size(size)) return error;
  // The bits must be durable before the file can grow again, or a crash would revive the blocks.
  return mark_local({size / kPageSize, origin_.block_count}) ? sync_data(file) : std::error_code();
}

std::error_code InheritedSegment::sync_data(LocalFile& file) {
  const std::lock_guard sync_lock(sync_mutex_);
  std::unique_lock lock(state_mutex_);
  if (sync_error_) return sync_error_;
  std::vector<uint8_t> bitmap;
  if (std::exchange(has_unsynced_bits_, false) && bitmap_file_ != nullptr) bitmap = bitmap_;
  lock.unlock();
  std::error_code error = file.sync_data();
  if (!error && !bitmap.empty()) error = bitmap_file_->store_bitmap(origin_.bitmap_offset, bitmap);
  lock.lock();
  return sync_error_ = error;
}

void InheritedSegment::detach_bitmap() {
  const std::lock_guard sync_lock(sync_mutex_);
  bitmap_file_ = nullptr;
}

bool InheritedSegment::has_unsynced_bits() {
  const std::lock_guard lock(state_mutex_);
  return has_unsynced_bits_;
}

std::vector<BlockRange> InheritedSegment::plan_read_ahead(BlockRange range) {
  if (range.end >= origin_.block_count) return {};
  const std::lock_guard lock(state_mutex_);
  const uint64_t max_run_length = std::min(range.first, kMaxReadAheadBlockCount / kReadAheadFactor);
  uint64_t run_length = 0;
  while (run_length < max_run_length && is_local(range.first - run_length - 1)) ++run_length;
  if (run_length < kMinSequentialBlockCount) return {};

  const uint64_t end =
      std::min<uint64_t>(range.end + kReadAheadFactor * run_length, origin_.block_count);
  std::vector<BlockRange> chunks;
  for (uint64_t index = range.end / kMaxBlocksPerFetch; index * kMaxBlocksPerFetch < end; ++index) {
    if (is_chunk_planned_[index]) continue;
    is_chunk_planned_[index] = true;
    chunks.push_back({index * kMaxBlocksPerFetch, (index + 1) * kMaxBlocksPerFetch});
  }
  return chunks;
}

}  // namespace pagestore::mount
