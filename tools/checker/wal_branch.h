#pragma once

#include "tools/generator/compute.h"

namespace pagestore::checker {

// The WAL of one writer. A branch shares a prefix with its origin and then has other records, so
// that an append of a fenced writer cannot pass for one of its successor.
class WalBranch {
 public:
  explicit WalBranch(const generator::ComputeOptions& options)
      : options_(options), compute_(options) {}

  // Returns null unless cursor is unbound, or is the end of one of this branch's appends.
  [[nodiscard]] std::unique_ptr<WalBranch> create_branch(const postgres::WalCursor& cursor) const;
  [[nodiscard]] generator::Append generate_append(size_t byte_count);
  [[nodiscard]] const generator::Compute& get_compute() const { return compute_; }

 private:
  struct Step {
    size_t byte_count = 0;
    uint32_t branch_depth = 0;
    postgres::WalCursor end_cursor;
  };

  generator::Append run_step(Step step);

  generator::ComputeOptions options_;
  generator::Compute compute_;
  std::vector<Step> steps_;
  uint32_t branch_depth_ = 0;
};

}  // namespace pagestore::checker
