// A file of pg_wal. It takes no local space: writes are appends, and reads come from the log.
#pragma once

#include "compute/file_content.h"
#include "compute/log_reader.h"
#include "compute/wal_appender.h"

namespace pagestore::compute {

class WalSegment final : public FileContent {
 public:
  WalSegment(WalAppender& appender, LogReader& reader, Lsn start_lsn, uint32_t segment_size)
      : FileContent(segment_size), appender_(appender), reader_(reader), start_lsn_(start_lsn) {}

  [[nodiscard]] bool needs_direct_writes() const override { return true; }
  Task<Reply<>> write_bytes(uint64_t offset, Buffer bytes) override;
  Task<Reply<>> set_size(uint64_t size) override;
  Task<Reply<>> sync_content() override;

 private:
  Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber first_block,
                                                BlockNumber block_count) override;

  WalAppender& appender_;
  LogReader& reader_;
  const Lsn start_lsn_;
};

}  // namespace pagestore::compute
