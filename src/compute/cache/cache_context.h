#pragma once

#include "compute/cache/cache_entry.h"
#include "compute/cache/commit_hints.h"
#include "compute/cache/store.h"
#include "compute/files/file_content.h"
#include "compute/transaction_tracker.h"
#include "fuse/session.h"

namespace pagestore::compute {

// What the page cache uses. The referenced objects outlive it.
struct CacheContext {
  [[nodiscard]] bool has_checksums() const { return invalidate_content != nullptr; }

  Scheduler& scheduler;
  Store& store;
  const TransactionTracker& transactions;
  LocalSpace& local_space;
  MutableContent::LossHandler on_loss;
  // fuse::Session::invalidate_content. Empty if the cluster has no data checksums.
  std::function<Future<std::vector<bool>>(std::vector<fuse::FileRange>)> invalidate_content;
  std::function<Future<bool>(std::string path)> write_back_file;  // That of fuse::Session.
  CommitHints* hints = nullptr;
  uint16_t major_version = postgres::kOldestMajorVersion;
};

// Returns exactly the bytes that PostgreSQL wrote. Calls on_loss unless a later call can succeed.
Task<Result<Buffer>> read_written_page(const CacheContext& context, PageKey key, PageSource source);

}  // namespace pagestore::compute
