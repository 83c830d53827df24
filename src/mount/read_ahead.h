#pragma once

#include <deque>
#include <thread>

#include "mount/overlay_file.h"

namespace pagestore::mount {

// Fetches the blocks ahead of sequential readers on its own threads. Thread-safe.
class ReadAhead {
 public:
  ReadAhead();

  // Does not block. A failed fetch is repeated by the read that needs its blocks.
  void record_read(const OverlayFile& file, BlockRange range);

 private:
  void run_fetches(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any fetch_queued_;
  std::deque<std::pair<OverlayFile, BlockRange>> queue_;
  std::vector<std::jthread> threads_;
};

}  // namespace pagestore::mount
