// A file of pg_wal. It takes no local space: its content is in the log.
#pragma once

#include "compute/files/file_content.h"
#include "compute/wal/server_wal.h"

namespace pagestore::compute {

class WalSegment final : public FileContent {
 public:
  WalSegment(ServerWal& wal, Lsn start_lsn)
      : FileContent(wal.get_start_cursor().segment_size), wal_(wal), start_lsn_(start_lsn) {}

  [[nodiscard]] bool needs_direct_writes() const override { return true; }
  Task<Reply<>> write_bytes(uint64_t offset, Buffer bytes) override;
  Task<Reply<>> set_size(uint64_t size) override;
  Task<Reply<>> sync_content() override;

 private:
  Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber first_block,
                                                BlockNumber block_count) override;

  ServerWal& wal_;
  const Lsn start_lsn_;
};

}  // namespace pagestore::compute
