// A relation file whose blocks are in the store until they are fetched or overwritten.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <vector>

#include "base/page_key.h"
#include "mount/bitmap_file.h"

namespace pagestore::mount {

constexpr BlockNumber kMaxBlocksPerFetch = 128;

// Returns block_count consecutive pages as they belong in a file. Blocks; thread-safe.
using PageSource = std::function<Result<Bytes>(const PageKey& first_key, BlockNumber block_count)>;

// The blocks [first, end) of one segment.
struct BlockRange {
  // Returns the blocks that the bytes overlap.
  [[nodiscard]] static BlockRange cover_bytes(uint64_t offset, uint64_t size) {
    return {offset / kPageSize, (offset + size + kPageSize - 1) / kPageSize};
  }

  uint64_t first = 0;
  uint64_t end = 0;
};

struct SegmentOrigin {
  [[nodiscard]] size_t get_bitmap_size() const { return (block_count + 7) / 8; }

  PageKey first_key;
  BlockNumber block_count = 0;  // At the mounted LSN.
  uint64_t bitmap_offset = 0;
};

// Tracks which blocks are local, that is, defined by the local file. README.md has the ordering
// rules. Every `file` parameter is a writable handle of that one file. Thread-safe.
class InheritedSegment {
 public:
  static SystemResult<std::shared_ptr<InheritedSegment>> load(const SegmentOrigin& origin,
                                                              const PageSource& source,
                                                              BitmapFile& bitmap_file,
                                                              LocalFile& file);

  // Makes the blocks local. EIO if the source fails.
  [[nodiscard]] std::error_code fetch_blocks(LocalFile& file, BlockRange range);
  // Makes all blocks local and durable, except those that the source reports as corrupt. Each
  // call fetches those again, because they can have been repaired.
  [[nodiscard]] std::error_code copy_readable_blocks(LocalFile& file);
  // Fetches the blocks that are not local, or whose fetched content the file has lost.
  SystemResult<size_t> read_at(LocalFile& file, uint64_t offset, MutableByteSpan bytes);
  [[nodiscard]] std::error_code write_at(LocalFile& file, uint64_t offset, ByteSpan bytes);
  [[nodiscard]] std::error_code set_size(LocalFile& file, uint64_t size);
  // Makes all completed writes and fetches durable. After a failed sync of file, every
  // operation fails.
  [[nodiscard]] std::error_code sync_data(LocalFile& file);
  // Calls sync_data unless the bits of range are durable. EIO if a block is not local.
  [[nodiscard]] std::error_code store_bits(LocalFile& file, BlockRange range);

  // Ends all writes to the stored bitmap. For a removed file, whose open handles stay usable.
  void detach_bitmap();

  [[nodiscard]] bool has_unsynced_bits();
  // Returns the ranges to read ahead of a read of range, each at most once. Their size grows with
  // the run of local blocks that precedes range.
  [[nodiscard]] std::vector<BlockRange> plan_read_ahead(BlockRange range);

 private:
  InheritedSegment(const SegmentOrigin& origin, const PageSource& source, BitmapFile& bitmap_file);

  struct FetchedBlock {
    uint32_t block = 0;
    uint32_t checksum = 0;
  };

  // Both require state_mutex_.
  [[nodiscard]] bool is_local(uint64_t block) const;
  [[nodiscard]] std::vector<FetchedBlock> list_unsynced_fetches(BlockRange range) const;
  // Returns true if page has the fetched content. Otherwise the block ceases to be local, unless
  // it has been written since.
  bool verify_fetched_block(FetchedBlock fetched, ByteSpan page);
  // Requires write_mutex_. fetched_pages is the content of range, or empty after a write.
  void mark_local(BlockRange range, ByteSpan fetched_pages = {});
  // Both return kCorruptPageError if the source reports kCorruption.
  [[nodiscard]] std::error_code fetch_missing_blocks(LocalFile& file, BlockRange range);
  [[nodiscard]] std::error_code fetch_run(LocalFile& file, BlockRange run);
  [[nodiscard]] std::error_code fetch_partial_block(LocalFile& file, uint64_t boundary_offset);

  const SegmentOrigin origin_;
  const PageSource& source_;

  // The mutexes are locked in the order of their declaration.
  std::mutex write_mutex_;  // Makes a change of the file and of bitmap_ atomic.
  std::mutex sync_mutex_;
  BitmapFile* bitmap_file_;  // Guarded by sync_mutex_; null if detached.
  std::mutex state_mutex_;   // Guards the rest, and is never held during I/O.
  std::vector<uint8_t> bitmap_;
  // Starts without bits: after a failed sync, the kernel returns bits that the disk lacks.
  std::vector<uint8_t> durable_bitmap_;
  // Nonzero for a fetched block that is neither written nor durable. May be empty if there is none.
  std::vector<uint32_t> fetch_checksums_;
  std::vector<bool> is_block_in_flight_;
  std::vector<bool> is_chunk_planned_;
  std::condition_variable fetch_finished_;
  std::chrono::steady_clock::time_point next_fetch_time_;
  std::error_code sync_error_;
};

}  // namespace pagestore::mount
