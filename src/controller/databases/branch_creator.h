#pragma once

#include "controller/databases/branch_plan.h"
#include "controller/databases/database_lifecycle.h"

namespace pagestore {

// Creates branches. README.md lists the steps.
class BranchCreator {
 public:
  BranchCreator(const TermContext& context, BranchFamilies& families, DatabaseLifecycle& lifecycle)
      : context_(context), families_(families), lifecycle_(lifecycle) {}

  // Returns kTimeout after kMaxHandlerWait, while the attempt goes on.
  Task<Result<DatabaseRoute>> create_branch(CreateBranchRequest request);
  // Creates the database of plan under a new ID, and uses nothing else of its parent. The objects
  // that plan names must be safe from collection until the return.
  Task<Status> install_branch(BranchPlan plan);

 private:
  using Outcome = std::shared_ptr<std::optional<Status>>;

  // The branch point that a failed attempt chose for a request without an LSN. If each attempt
  // chose the newest LSN, none would succeed while a shard lags by more than an attempt waits.
  struct DefaultLsn {
    Lsn lsn;
    TimePoint expiry_time;
  };

  [[nodiscard]] const DatabaseRecord* find_created_branch(const CreateBranchRequest& request) const;
  Task<> run_attempt(CreateBranchRequest request, Outcome outcome);
  Task<Status> plan_and_install(CreateBranchRequest request, std::optional<Lsn>& default_lsn);
  // Completes the reserved record plan.record.id.
  Task<Status> fill_reservation(BranchPlan plan);

  const TermContext& context_;
  BranchFamilies& families_;
  DatabaseLifecycle& lifecycle_;
  std::map<uint64_t, Outcome> running_attempts_;  // By request token.
  std::map<uint64_t, DefaultLsn> default_lsns_;   // By request token.
  Signal outcome_signal_{context_.runtime};
  TaskGroup tasks_;
};

}  // namespace pagestore
