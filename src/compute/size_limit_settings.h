#pragma once

#include "compute/files/file_content.h"

namespace pagestore::compute {

// The settings file that postgresql.conf includes last. Above the size limit it makes transactions
// read-only by default, which a session can override to delete data. The kernel's writeback cache
// rules out the refusal of single writes; see journal/tenants.md.
class SizeLimitSettings final : public FileContent {
 public:
  // Base backups omit the files of this directory, so a copy of the server does not stay read-only.
  static constexpr const char* kPath = "pg_stat_tmp/pagestore_size_limit.conf";

  SizeLimitSettings() : FileContent(kSetting.size()) {}

  // Returns true after a change, which PostgreSQL adopts at a reload.
  bool set_exceeded(bool is_exceeded) {
    return std::exchange(is_exceeded_, is_exceeded) != is_exceeded;
  }

  // Reads then bypass the kernel's cache too.
  [[nodiscard]] bool needs_direct_writes() const override { return true; }
  Task<Reply<>> write_bytes(uint64_t /*offset*/, Buffer /*bytes*/) override {
    co_return ErrorReply(std::errc::operation_not_permitted);
  }
  Task<Reply<>> set_size(uint64_t /*size*/) override {
    co_return ErrorReply(std::errc::operation_not_permitted);
  }

 private:
  static constexpr std::string_view kSetting = " default_transaction_read_only = on\n";

  // The size is constant, because the kernel caches it.
  Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber /*first_block*/,
                                                BlockNumber /*block_count*/) override {
    std::string block(kSetting);
    if (!is_exceeded_) block.front() = '#';
    block.resize(kPageSize);
    co_return std::vector{Buffer::copy_from(to_bytes(block))};
  }

  bool is_exceeded_ = false;
};

}  // namespace pagestore::compute
