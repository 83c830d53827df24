#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "controller/databases/branch_families.h"
#include "protocol/branch_messages.h"
#include "protocol/scrub_messages.h"

namespace pagestore {

// Returns the LSN up to which the findings of source apply to relative, which is 0 unless that is
// its descendant. The holder of a branch's token can cause any finding in that branch, with any
// LSNs. Evidence in inherited history is also in an ancestor's log, and spreads from there.
// A source that was recovered from an archive stands for the databases that it has replaced.
[[nodiscard]] Lsn compute_finding_limit(const DatabaseRecord& source,
                                        const DatabaseRecord& relative);

// Commits a database's findings to the logs of its descendants, and reports them for the other
// databases that have the same versions.
class FindingSharer {
 public:
  FindingSharer(const TermContext& context, BranchFamilies& families)
      : context_(context), families_(families) {}

  Task<Result<EmptyResponse>> share_finding(ShareFindingRequest request);
  // Returns the reports whose two databases still exist, and removes the others. kNone selects all.
  Task<Result<std::vector<Finding>>> list_unshared_findings(DatabaseId database_id);

 private:
  Task<Status> report_unshared_finding(const DatabaseRecord& source, const DatabaseRecord& relative,
                                       const LogFinding& finding);
  Task<Status> commit_shared_part(const DatabaseRecord& source, const LogFinding& finding,
                                  DatabaseId relative_id, const std::set<DatabaseId>& replaced_ids);
  Task<Status> refuse_reads(DatabaseId database_id, DatabaseId source_id);

  const TermContext& context_;
  BranchFamilies& families_;
  // The logs to which each encoded finding has been committed. Every replica of every relative
  // repeats the request, so the entries would otherwise grow with the square of the family's size.
  std::map<std::string, absl::flat_hash_set<DatabaseId>> committed_findings_;
};

}  // namespace pagestore
