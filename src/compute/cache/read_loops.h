// Divides the reads of pages among event loops, so that commits do not wait behind their bytes.
#pragma once

#include "client/database.h"
#include "compute/compute.h"

namespace pagestore::compute {

// A few pages are read on the caller's loop, which saves two wake-ups. Other reads run on threads
// with their own connections, which start when they are needed and follow the caller's route.
class ReadLoops {
 public:
  // set_checksum is thread-safe, and may be empty.
  ReadLoops(const ComputeContext& context, ChecksumSetter set_checksum);
  // Cancels the running reads.
  ~ReadLoops();

  // Database::get_pages, followed by set_checksum.
  Task<Result<std::vector<Buffer>>> read_pages(std::vector<PageKey> keys, Lsn lsn,
                                               Lsn not_modified_since, TimePoint deadline);

 private:
  class Loop;

  // Returns nullptr for the caller's loop.
  Loop* select_loop(size_t page_count);

  const ComputeContext& context_;
  const ChecksumSetter set_checksum_;
  size_t max_loop_count_;
  size_t own_page_count_ = 0;  // Of the running reads on the caller's loop.
  std::vector<std::unique_ptr<Loop>> loops_;
};

}  // namespace pagestore::compute
