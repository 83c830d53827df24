// Immutable blocks of kPageSize bytes in the slots of one unsynced file.
#pragma once

#include <absl/container/btree_set.h>

#include "base/page_key.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"

namespace pagestore::compute {

class BlockFile;

// Occupies its slot until it is destroyed, which must precede the destruction of the BlockFile.
class Block {
 public:
  Block(BlockFile& file, uint32_t slot, Buffer bytes);
  Block(const Block&) = delete;
  ~Block();

  // Returns true if one read of the file returns this block and then next.
  [[nodiscard]] bool precedes(const Block& next) const {
    return &file_ == &next.file_ && slot_ + 1 == next.slot_ && !unwritten_bytes_ &&
           !next.unwritten_bytes_;
  }

 private:
  friend class BlockFile;

  BlockFile& file_;
  const uint32_t slot_;
  const uint32_t crc_;
  std::unique_ptr<Buffer> unwritten_bytes_;
};

using BlockPtr = std::shared_ptr<Block>;

class BlockFile {
 public:
  // file is empty.
  BlockFile(Scheduler& scheduler, std::shared_ptr<File> file)
      : scheduler_(scheduler), file_(std::move(file)), written_signal_(scheduler) {}

  // Takes the lowest free slot, and writes it in the background.
  [[nodiscard]] BlockPtr add_block(Buffer bytes);
  // Returns the added bytes, or kCorruption if the file has lost or changed them. The checksums are
  // in memory, so that includes an older content of the slot.
  static Task<Result<Buffer>> read_block(BlockPtr block);
  // The same for the concatenation of blocks, each of which precedes the next.
  static Task<Result<Buffer>> read_run(std::vector<BlockPtr> blocks);

  // The memory of unwritten blocks is bounded if callers of add_block use one of these.
  [[nodiscard]] bool is_backlogged() const { return unwritten_count_ >= kMaxUnwrittenCount; }
  Task<> wait_for_backlog();

  [[nodiscard]] uint64_t get_used_bytes() const {
    return (slot_count_ - free_slots_.size()) * kPageSize;
  }
  // Shortens the file to its last used slot.
  Task<> release_free_space();

 private:
  friend class Block;

  static constexpr size_t kMaxUnwrittenCount = 32 * kMiB / kPageSize;

  void release_slot(uint32_t slot);
  void start_writes();
  Task<> write_run(std::vector<BlockPtr> blocks);

  Scheduler& scheduler_;
  const std::shared_ptr<File> file_;
  uint32_t slot_count_ = 0;  // The last slot is used.
  uint32_t peak_slot_count_ = 0;
  absl::btree_set<uint32_t> free_slots_;
  size_t unwritten_count_ = 0;
  bool is_resizing_ = false;
  bool has_failed_write_ = false;
  Signal written_signal_;
  std::vector<BlockPtr> queued_blocks_;
  Timer write_timer_{scheduler_};
  TaskGroup tasks_;
};

}  // namespace pagestore::compute
