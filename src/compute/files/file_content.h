// The bytes of the regular files of a data directory.
#pragma once

#include "compute/cache/residual.h"
#include "fuse/file_system.h"

namespace pagestore::compute {

using fuse::ErrorReply;
using fuse::Reply;

[[nodiscard]] const Buffer& get_zero_page();

// Reads and writes by offset, in terms of whole blocks of kPageSize bytes.
class FileContent {
 public:
  explicit FileContent(uint64_t size) : size_(size) {}
  FileContent(const FileContent&) = delete;
  virtual ~FileContent() = default;

  [[nodiscard]] uint64_t get_size() const { return size_; }
  // Returns true if the caller of write(2) must receive the result of write_bytes.
  [[nodiscard]] virtual bool needs_direct_writes() const = 0;
  // Returns true if the file has exceeded the quota with writes that could not be refused.
  [[nodiscard]] virtual bool exceeds_quota() const { return false; }
  // Returns true if a cached read, write or seek of caller_id must fail because of the quota.
  [[nodiscard]] virtual bool refuse_cached_io(pid_t /*caller_id*/) { return exceeds_quota(); }

  Task<Reply<std::vector<Buffer>>> read_bytes(uint64_t offset, size_t byte_count);
  virtual Task<Reply<>> write_bytes(uint64_t offset, Buffer bytes) = 0;
  // Returns the reason, if any, to refuse a direct write.
  [[nodiscard]] virtual Reply<> check_write(uint64_t /*offset*/, ByteSpan /*bytes*/) const {
    return {};
  }
  virtual Task<Reply<>> set_size(uint64_t size) = 0;
  virtual Task<Reply<>> sync_content() { co_return {}; }

 protected:
  virtual Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber first_block,
                                                        BlockNumber block_count) = 0;

  uint64_t size_;
};

// A file whose blocks can be replaced in any order.
class MutableContent : public FileContent {
 public:
  // Ends the server. The kernel discards the bytes of a failed writeback, so later reads would be
  // stale.
  using LossHandler = std::function<void(const Error&)>;

  // on_loss must outlive the object.
  MutableContent(Scheduler& scheduler, uint64_t size, const LossHandler& on_loss)
      : FileContent(size), on_loss_(on_loss), change_mutex_(scheduler, 1) {}

  Task<Reply<>> write_bytes(uint64_t offset, Buffer bytes) final;
  Task<Reply<>> set_size(uint64_t size) final;

 protected:
  virtual Task<Status> write_block(BlockNumber block, Buffer bytes) = 0;
  // Reads the rest of the block, and calls write_block.
  virtual Task<Status> write_part(uint64_t offset, ByteSpan bytes);
  // Added blocks are zeros.
  virtual void change_block_count(BlockNumber old_count, BlockNumber new_count) = 0;

  // Refuses only an extension, so that PostgreSQL can always write a dirty buffer.
  [[nodiscard]] Reply<> check_quota(const LocalSpace& space, uint64_t offset, ByteSpan bytes) const;

  const LossHandler& on_loss_;

 private:
  void change_size(uint64_t size);
  [[nodiscard]] Reply<> report_loss(const Error& error) const;

  Semaphore change_mutex_;
};

}  // namespace pagestore::compute
