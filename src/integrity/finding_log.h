#pragma once

#include <deque>

#include "protocol/scrub_messages.h"

namespace pagestore {

// Returns the snake_case name.
[[nodiscard]] std::string to_string(FindingTarget target);

// Returns true if error, from a read of stored bytes, means that they are corrupt or missing.
[[nodiscard]] inline bool is_damage(const Error& error) {
  return error.code == ErrorCode::kCorruption || error.code == ErrorCode::kNotFound;
}

// The recent findings of one worker, for `pagestore scrub`. Also logs and counts them.
class FindingLog {
 public:
  explicit FindingLog(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Only confirms an unrepaired finding with this target and name, if one exists.
  void report_damage(FindingTarget target, DatabaseId database_id, std::string name,
                     std::string cause);
  // Has no effect unless such a finding exists.
  void report_repair(FindingTarget target, DatabaseId database_id, const std::string& name,
                     std::string repair_source);
  // Both of the above.
  void report_repaired_damage(FindingTarget target, DatabaseId database_id, const std::string& name,
                              std::string cause, std::string repair_source) {
    report_damage(target, database_id, name, std::move(cause));
    report_repair(target, database_id, name, std::move(repair_source));
  }

  // A complete pass over database_id has not confirmed the findings that were last reported before
  // start_time. Another server has repaired those, or they have been deleted.
  void close_stale_findings(DatabaseId database_id, TimePoint start_time);

  // DatabaseId::kNone selects every database.
  [[nodiscard]] std::vector<Finding> get_findings(DatabaseId database_id) const;

 private:
  struct Entry : Finding {
    TimePoint confirmation_time;
  };

  Entry* find_unrepaired(FindingTarget target, DatabaseId database_id, const std::string& name);

  Scheduler& scheduler_;
  std::deque<Entry> findings_;
};

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::FindingTarget);
