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

  // See ServerWal::can_cache_segment.
  [[nodiscard]] bool can_be_cached() const { return wal_.can_cache_segment(start_lsn_); }
  // Like read_bytes, but each page is as a read of that page alone returns it.
  Task<Reply<std::vector<Buffer>>> read_for_recovery(uint64_t offset, size_t byte_count);

 private:
  Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber first_block,
                                                BlockNumber block_count) override;

  ServerWal& wal_;
  const Lsn start_lsn_;
};

}  // namespace pagestore::compute
