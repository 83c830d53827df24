// If its last record ends with a WAL page, PostgreSQL reports the LSN after the next page header,
// which the log reaches only with the next record. No record ends within a page header, so a read
// at that LSN is a read at the start of the page.
#pragma once

#include "client/database.h"

namespace pagestore {

class InsertLsnReader {
 public:
  // Every call ends within timeout.
  InsertLsnReader(Runtime& runtime, Database& database, Duration timeout)
      : runtime_(runtime), database_(database), timeout_(timeout) {}

  Task<Result<std::vector<PageData>>> get_pages(std::vector<PageKey> keys, Lsn lsn);
  Task<Result<ForkSize>> get_size(ForkId fork_id, Lsn lsn);
  Task<Result<std::vector<ForkSize>>> get_sizes(std::vector<ForkId> fork_ids, Lsn lsn);

 private:
  template <typename T, typename Read>
  Task<Result<T>> read_at_equivalent_lsn(Lsn lsn, Read read);
  Task<bool> is_end_of_page_header(Lsn lsn);

  Runtime& runtime_;
  Database& database_;
  const Duration timeout_;
  uint32_t segment_size_ = 0;  // 0 until the log has reported it.
};

}  // namespace pagestore
