#pragma once

#include <absl/container/flat_hash_set.h>

#include "controller/branch_families.h"
#include "protocol/branch_messages.h"

namespace pagestore {

// Commits a database's findings to the logs of its relatives.
class FindingSharer {
 public:
  FindingSharer(const TermContext& context, BranchFamilies& families)
      : context_(context), families_(families) {}

  Task<Result<EmptyResponse>> share_finding(ShareFindingRequest request);

 private:
  Task<Status> commit_shared_part(const DatabaseRecord& source, const LogFinding& finding,
                                  DatabaseId relative_id);

  const TermContext& context_;
  BranchFamilies& families_;
  // The logs to which each encoded finding has been committed. Every replica of every relative
  // repeats the request, so the entries would otherwise grow with the square of the family's size.
  std::map<std::string, absl::flat_hash_set<DatabaseId>> committed_findings_;
};

}  // namespace pagestore
