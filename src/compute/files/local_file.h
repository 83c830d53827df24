// Files that exist only in the cache directory.
#pragma once

#include "compute/files/file_content.h"

namespace pagestore::compute {

class LocalFile : public MutableContent {
 public:
  using Loader = std::function<Task<Result<Bytes>>()>;

  LocalFile(Scheduler& scheduler, BlockFile& storage, const LossHandler& on_loss)
      : MutableContent(scheduler, 0, on_loss), storage_(storage), load_mutex_(scheduler, 1) {}

  // Gives an empty file size bytes, which the first read takes from load_content. A read of a block
  // beyond the loaded ones fails, unless it has been written.
  void set_loader(uint64_t size, Loader load_content);
  // Has no effect after its first success.
  Task<Status> load_blocks();

  [[nodiscard]] bool needs_direct_writes() const override { return false; }

 protected:
  void change_block_count(BlockNumber old_count, BlockNumber new_count) override;

 private:
  Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber first_block,
                                                BlockNumber block_count) final;
  Task<Status> write_block(BlockNumber block, Buffer bytes) final;

  BlockFile& storage_;
  absl::btree_map<BlockNumber, BlockPtr> blocks_;
  BlockNumber loadable_block_count_ = 0;  // The other missing blocks are zeros.
  Loader load_content_;
  Semaphore load_mutex_;
};

// A temporary relation, or a file of a sort or a hash join. A direct write is refused exactly at
// the quota, but costs a request. A cached one is refused late, by the kernel's dirty pages.
class TemporaryFile final : public LocalFile {
 public:
  static constexpr uint64_t kMinFreeBytesForCache = 256 * kMiB;

  TemporaryFile(Scheduler& scheduler, const LocalSpace& space, const LossHandler& on_loss)
      : LocalFile(scheduler, space.get_blocks(), on_loss), space_(space) {}

  [[nodiscard]] bool needs_direct_writes() const override {
    return !space_.has_room(kMinFreeBytesForCache);
  }
  [[nodiscard]] bool exceeds_quota() const override {
    return has_grown_beyond_quota_ && !space_.has_room(0);
  }
  [[nodiscard]] Reply<> check_write(uint64_t offset, ByteSpan bytes) const override {
    return check_quota(space_, offset, bytes);
  }

 private:
  void change_block_count(BlockNumber old_count, BlockNumber new_count) override;

  const LocalSpace& space_;
  bool has_grown_beyond_quota_ = false;  // At its last change of size.
};

// A file of SavedFiles. A write fails at once if its result could not be saved.
class CheckedFile final : public LocalFile {
 public:
  using WriteCheck = std::function<Reply<>(uint64_t offset, ByteSpan bytes)>;

  CheckedFile(Scheduler& scheduler, BlockFile& storage, const LossHandler& on_loss,
              WriteCheck check_write)
      : LocalFile(scheduler, storage, on_loss), check_write_(std::move(check_write)) {}

  [[nodiscard]] bool needs_direct_writes() const override { return true; }
  [[nodiscard]] Reply<> check_write(uint64_t offset, ByteSpan bytes) const override {
    return check_write_(offset, bytes);
  }

 private:
  const WriteCheck check_write_;
};

}  // namespace pagestore::compute
