// What a new branch consists of, and how that is read from a live parent.
#pragma once

#include "controller/databases/branch_families.h"
#include "protocol/branch_messages.h"
#include "storage/format/manifest.h"

namespace pagestore {

struct BranchPlan {
  DatabaseRecord record;  // Without an ID and placements.
  // A result of storage::make_branch_manifest for each shard of record.map.
  std::vector<storage::Manifest> manifests;
};

// The caller keeps creation until the plan is installed.
// default_lsn replaces an absent request.lsn. If both are absent, it is set to the end of the
// parent's log, also if the plan fails later.
Task<Result<BranchPlan>> plan_branch(const TermContext& context, BranchFamilies::Creation& creation,
                                     CreateBranchRequest request, std::optional<Lsn>& default_lsn);

}  // namespace pagestore
