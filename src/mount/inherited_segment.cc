#include "mount/inherited_segment.h"

#include <algorithm>

#include "base/log.h"
#include "fuse/read_ahead.h"

namespace pagestore::mount {
namespace {

// After the source was unreachable, fetches fail at once for this time. The waiters of that fetch,
// and the kernel's retry of a failed read, would otherwise each wait for another timeout.
constexpr std::chrono::milliseconds kFailureCacheDuration{500};

constexpr uint64_t kMaxReadAheadBlockCount = 64 * kMiB / kPageSize;
constexpr int kMaxReadAttemptCount = 16;
constexpr std::errc kCorruptPageError = std::errc::bad_message;

bool has_all_bits(const std::vector<uint8_t>& bitmap, BlockRange range) {
  for (uint64_t block = range.first; block < range.end; ++block) {
    if ((bitmap[block / 8] >> block % 8 & 1) == 0) return false;
  }
  return true;
}

void clear_bit(std::vector<uint8_t>& bitmap, uint64_t block) {
  bitmap[block / 8] &= ~(1 << block % 8);
}

// Never returns 0.
uint32_t compute_fetch_checksum(ByteSpan page) { return std::max(compute_crc32c(page), 1U); }

}  // namespace

InheritedSegment::InheritedSegment(const SegmentOrigin& origin, const PageSource& source,
                                   BitmapFile& bitmap_file)
    : origin_(origin),
      source_(source),
      bitmap_file_(&bitmap_file),
      bitmap_(origin.get_bitmap_size()),
      durable_bitmap_(origin.get_bitmap_size()),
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
  const std::error_code error = fetch_missing_blocks(file, range);
  return error == kCorruptPageError ? make_error_code(std::errc::io_error) : error;
}

std::error_code InheritedSegment::copy_readable_blocks(LocalFile& file) {
  for (uint64_t first = 0; first < origin_.block_count; first += kMaxBlocksPerFetch) {
    const BlockRange chunk{first, first + kMaxBlocksPerFetch};
    const std::error_code chunk_error = fetch_missing_blocks(file, chunk);
    if (!chunk_error) continue;
    if (chunk_error != kCorruptPageError) return chunk_error;
    for (uint64_t block = chunk.first; block < chunk.end; ++block) {
      const std::error_code error = fetch_missing_blocks(file, {block, block + 1});
      if (error && error != kCorruptPageError) return error;
    }
  }
  return has_unsynced_bits() ? sync_data(file) : std::error_code();
}

std::error_code InheritedSegment::fetch_missing_blocks(LocalFile& file, BlockRange range) {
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
    if (pages.error().code == ErrorCode::kCorruption) return make_error_code(kCorruptPageError);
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
    {
      const std::lock_guard lock(state_mutex_);
      for (end = first; end < run.end && !is_local(end);) ++end;
    }
    if (end == first) continue;
    const ByteSpan bytes =
        ByteSpan(*pages).subspan((first - run.first) * kPageSize, (end - first) * kPageSize);
    if (const auto error = file.fill_hole(first * kPageSize, bytes)) return error;
    mark_local({first, end}, bytes);
  }
  return {};
}

std::error_code InheritedSegment::fetch_partial_block(LocalFile& file, uint64_t boundary_offset) {
  const SystemResult<size_t> size = read_at(file, boundary_offset, {});
  return size ? std::error_code() : size.error();
}

bool InheritedSegment::is_local(uint64_t block) const {
  return has_all_bits(bitmap_, {block, block + 1});
}

std::vector<InheritedSegment::FetchedBlock> InheritedSegment::list_unsynced_fetches(
    BlockRange range) const {
  std::vector<FetchedBlock> fetches;
  for (uint64_t block = range.first; block < range.end && block < fetch_checksums_.size();
       ++block) {
    if (fetch_checksums_[block] != 0)
      fetches.push_back({static_cast<uint32_t>(block), fetch_checksums_[block]});
  }
  return fetches;
}

bool InheritedSegment::verify_fetched_block(FetchedBlock fetched, ByteSpan page) {
  if (compute_fetch_checksum(page) == fetched.checksum) return true;
  const std::lock_guard lock(state_mutex_);
  // If a running write or truncation is the cause, it marks the block again before any fetch can.
  if (!fetch_checksums_.empty() && std::exchange(fetch_checksums_[fetched.block], 0) != 0) {
    clear_bit(bitmap_, fetched.block);
  }
  return false;
}

void InheritedSegment::mark_local(BlockRange range, ByteSpan fetched_pages) {
  const std::lock_guard lock(state_mutex_);
  if (!fetched_pages.empty()) fetch_checksums_.resize(origin_.block_count);
  for (uint64_t block = range.first; block < range.end && block < origin_.block_count; ++block) {
    bitmap_[block / 8] |= 1 << block % 8;
    if (fetch_checksums_.empty()) continue;
    const size_t offset = (block - range.first) * kPageSize;
    fetch_checksums_[block] =
        fetched_pages.empty() ? 0
                              : compute_fetch_checksum(fetched_pages.subspan(offset, kPageSize));
  }
}

SystemResult<size_t> InheritedSegment::read_at(LocalFile& file, uint64_t offset,
                                               MutableByteSpan bytes) {
  const BlockRange range = BlockRange::cover_bytes(offset, bytes.size());
  const BlockRange inherited_range{range.first, std::min<uint64_t>(range.end, origin_.block_count)};
  for (int attempt_count = 0; attempt_count < kMaxReadAttemptCount; ++attempt_count) {
    if (const auto error = fetch_blocks(file, range)) return tl::unexpected(error);
    std::unique_lock lock(state_mutex_);
    if (!has_all_bits(bitmap_, inherited_range)) continue;
    const std::vector<FetchedBlock> fetches = list_unsynced_fetches(range);
    lock.unlock();
    if (fetches.empty()) return file.read_at(offset, bytes);

    std::vector<uint8_t> pages((range.end - range.first) * kPageSize);
    const SystemResult<size_t> size = file.read_at(range.first * kPageSize, pages);
    if (!size) return size;
    bool is_intact = true;
    for (const FetchedBlock fetched : fetches) {
      is_intact &= verify_fetched_block(
          fetched, ByteSpan(pages).subspan((fetched.block - range.first) * kPageSize, kPageSize));
    }
    if (!is_intact) continue;
    const size_t skipped_size = std::min(offset % kPageSize, *size);
    const size_t byte_count = std::min(bytes.size(), *size - skipped_size);
    std::copy_n(pages.data() + skipped_size, byte_count, bytes.begin());
    return byte_count;
  }
  return tl::unexpected(make_error_code(std::errc::io_error));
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
    if (const auto error = store_bits(file, BlockRange::cover_bytes(size, 0))) return error;
  }
  const std::lock_guard write_lock(write_mutex_);
  if (const auto error = file.set_size(size)) return error;
  const BlockRange removed_range{size / kPageSize, origin_.block_count};
  mark_local(removed_range);
  // The bits must be durable before the file can grow again, or a crash would revive the blocks.
  return store_bits(file, removed_range);
}

std::error_code InheritedSegment::store_bits(LocalFile& file, BlockRange range) {
  range.end = std::min<uint64_t>(range.end, origin_.block_count);
  const auto is_durable = [&] {
    const std::lock_guard lock(state_mutex_);
    return has_all_bits(durable_bitmap_, range);
  };
  if (is_durable()) return {};
  if (const auto error = sync_data(file)) return error;
  return is_durable() ? std::error_code() : make_error_code(std::errc::io_error);
}

std::error_code InheritedSegment::sync_data(LocalFile& file) {
  const std::lock_guard sync_lock(sync_mutex_);
  std::unique_lock lock(state_mutex_);
  if (sync_error_) return sync_error_;
  std::vector<uint8_t> bitmap = bitmap_;
  const bool has_new_bits = bitmap != durable_bitmap_;
  const std::vector<FetchedBlock> fetches = list_unsynced_fetches({0, origin_.block_count});
  lock.unlock();
  // The sync does not report a failed writeback if the kernel has evicted the inode since.
  for (const FetchedBlock fetched : fetches) {
    Page page{};
    const SystemResult<size_t> size = file.read_at(fetched.block * kPageSize, page);
    if (!verify_fetched_block(fetched, ByteSpan(page).first(size.value_or(0))))
      clear_bit(bitmap, fetched.block);
  }
  if (const auto error = file.sync_data()) {
    log_error("overlay_sync_failed", {{"first_key", origin_.first_key},
                                      {"error", error.message()},
                                      {"effect", "the file fails until the next mount"}});
    lock.lock();
    return sync_error_ = error;
  }
  if (has_new_bits && bitmap_file_ != nullptr) {
    if (const auto error = bitmap_file_->store_bitmap(origin_.bitmap_offset, bitmap)) return error;
  }
  lock.lock();
  durable_bitmap_ = std::move(bitmap);
  for (const auto& [block, checksum] : fetches) {
    if (!has_all_bits(durable_bitmap_, {block, block + 1})) continue;
    fetch_checksums_[block] = 0;
    // A concurrent read has found other content, so the next sync would clear the stored bit.
    if (!is_local(block)) clear_bit(durable_bitmap_, block);
  }
  if (bitmap_ == durable_bitmap_) fetch_checksums_ = std::vector<uint32_t>();
  return {};
}

void InheritedSegment::detach_bitmap() {
  const std::lock_guard sync_lock(sync_mutex_);
  bitmap_file_ = nullptr;
}

bool InheritedSegment::has_unsynced_bits() {
  const std::lock_guard lock(state_mutex_);
  return bitmap_ != durable_bitmap_;
}

std::vector<BlockRange> InheritedSegment::plan_read_ahead(BlockRange range) {
  if (range.end >= origin_.block_count) return {};
  const std::lock_guard lock(state_mutex_);
  const uint64_t block_count = fuse::count_read_ahead_blocks(
      range.first, kMaxReadAheadBlockCount, [this](uint64_t block) { return is_local(block); });
  if (block_count == 0) return {};
  const uint64_t end = std::min<uint64_t>(range.end + block_count, origin_.block_count);
  std::vector<BlockRange> chunks;
  for (uint64_t index = range.end / kMaxBlocksPerFetch; index * kMaxBlocksPerFetch < end; ++index) {
    if (is_chunk_planned_[index]) continue;
    is_chunk_planned_[index] = true;
    chunks.push_back({index * kMaxBlocksPerFetch, (index + 1) * kMaxBlocksPerFetch});
  }
  return chunks;
}

}  // namespace pagestore::mount
