// The database as the cache sees it.
#pragma once

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/page_key.h"
#include "runtime/task.h"

namespace pagestore::compute {

class Store {
 public:
  virtual ~Store() = default;

  // Returns an LSN that the log has committed, and up to which the server has applied every record.
  // It never decreases.
  [[nodiscard]] virtual Lsn get_read_lsn() const = 0;
  // Returns an LSN at or above the record of every truncation or removal of a file so far.
  // get_read_lsn reaches it without further WAL.
  [[nodiscard]] virtual Lsn get_truncation_bound() const = 0;
  // Returns the pages with valid checksums if the cluster has them. Without not_modified_since, the
  // same key and LSN always give the same bytes.
  virtual Task<Result<std::vector<Buffer>>> read_pages(std::vector<PageKey> keys, Lsn lsn,
                                                       Lsn not_modified_since) = 0;
};

}  // namespace pagestore::compute
