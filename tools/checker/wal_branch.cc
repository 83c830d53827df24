#include "tools/checker/wal_branch.h"

namespace pagestore::checker {

std::unique_ptr<WalBranch> WalBranch::create_branch(const postgres::WalCursor& cursor) const {
  auto branch = std::make_unique<WalBranch>(options_);
  branch->branch_depth_ = branch_depth_ + 1;
  if (cursor.end_lsn == Lsn{}) return branch;
  for (const Step& step : steps_) {
    branch->run_step(step);
    if (step.end_cursor.end_lsn == cursor.end_lsn &&
        step.end_cursor.last_record_crc == cursor.last_record_crc) {
      return branch;
    }
  }
  return nullptr;
}

generator::Append WalBranch::generate_append(size_t byte_count) {
  return run_step({byte_count, branch_depth_});
}

generator::Append WalBranch::run_step(Step step) {
  // Probes consume the compute's random numbers, so their count determines the later records.
  const generator::ProbeCounts probe_counts{.by_kind = {1 + step.branch_depth % 3, 0, 0, 1, 1}};
  generator::Append append = compute_.generate_nonempty_append(step.byte_count, probe_counts);
  step.end_cursor = compute_.get_cursor();
  steps_.push_back(step);
  return append;
}

}  // namespace pagestore::checker
