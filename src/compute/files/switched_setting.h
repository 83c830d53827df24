#pragma once

#include "compute/files/file_content.h"

namespace pagestore::compute {

// A settings file that postgresql.conf includes last, and whose one line the compute replaces.
class SwitchedSetting final : public FileContent {
 public:
  // The size is constant, because the kernel caches it.
  SwitchedSetting(std::string_view off_line, std::string_view on_line)
      : FileContent(std::max(off_line.size(), on_line.size()) + 1), lines_{off_line, on_line} {}

  [[nodiscard]] bool is_on() const { return is_on_; }
  // Returns true after a change, which PostgreSQL adopts at a reload.
  bool set_on(bool is_on) { return std::exchange(is_on_, is_on) != is_on; }

  // Reads then bypass the kernel's cache too.
  [[nodiscard]] bool needs_direct_writes() const override { return true; }
  Task<Reply<>> write_bytes(uint64_t /*offset*/, Buffer /*bytes*/) override {
    co_return ErrorReply(std::errc::operation_not_permitted);
  }
  Task<Reply<>> set_size(uint64_t /*size*/) override {
    co_return ErrorReply(std::errc::operation_not_permitted);
  }

 private:
  Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber /*first_block*/,
                                                BlockNumber /*block_count*/) override {
    std::string block(lines_[is_on_ ? 1 : 0]);
    block.resize(kPageSize, '\n');
    co_return std::vector{Buffer::copy_from(to_bytes(block))};
  }

  const std::array<std::string_view, 2> lines_;
  bool is_on_ = false;
};

}  // namespace pagestore::compute
