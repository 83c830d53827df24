#pragma once

#include <deque>

#include "protocol/scrub_messages.h"

namespace pagestore {

// Returns the snake_case name.
[[nodiscard]] std::string to_string(FindingTarget target);

// The recent findings of one worker, for `pagestore scrub`. Also logs and counts them.
class FindingLog {
 public:
  explicit FindingLog(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Has no effect if an unrepaired finding with this target and name exists.
  void report_damage(FindingTarget target, DatabaseId database_id, std::string name,
                     std::string cause);
  // Has no effect unless such a finding exists.
  void report_repair(FindingTarget target, DatabaseId database_id, const std::string& name,
                     std::string repair_source);

  // DatabaseId::kNone selects every database.
  [[nodiscard]] std::vector<Finding> get_findings(DatabaseId database_id) const;

 private:
  Finding* find_unrepaired(FindingTarget target, DatabaseId database_id, const std::string& name);

  Scheduler& scheduler_;
  std::deque<Finding> findings_;
};

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::FindingTarget);
