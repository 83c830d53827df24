#pragma once

#include "protocol/route.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace pagestore {

// The unarchived records of one log up to commit_index, none of which predates start_time.
struct OldestTail {
  DatabaseId database_id = DatabaseId::kNone;
  uint64_t commit_index = 0;
  TimePoint start_time;
};

// Keeps the archive's lag across restarts. Only the gauge depends on it, so errors are ignored.
class OldestTailFile {
 public:
  OldestTailFile(Runtime& runtime, const std::string& directory)
      : runtime_(runtime), path_(directory + "/oldest-tail") {}

  Task<> load_tail();
  [[nodiscard]] const OldestTail& get_tail() const { return tail_; }
  // Has no effect if only commit_index differs. The file is written in the background.
  void set_tail(const OldestTail& tail);

 private:
  Task<> store_changes();

  Runtime& runtime_;
  std::string path_;
  OldestTail tail_;
  bool has_unstored_change_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore
