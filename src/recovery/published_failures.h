#pragma once

#include <map>

#include "recovery/database_plan.h"
#include "storage/format/manifest.h"

namespace pagestore::recovery {

// The failed keys that manifests list. A lost log can have had their findings and their evidence,
// while the failed versions are in its archive or in its inherited layers.
class PublishedFailures {
 public:
  // Reads the manifests of the plans at lost_indexes, and of their branches and ancestors.
  Task<Status> load_families(Scheduler& scheduler, ObjectStore& object_store,
                             const std::vector<DatabasePlan>& plans,
                             const std::vector<size_t>& lost_indexes);

  // Returns the failures of database, and those of its relatives in the versions that it shares.
  // Fails if its own manifests were unreadable.
  [[nodiscard]] Result<storage::Quarantine> collect_failures(const DatabaseRecord& database) const;

  // Returns true if database has a live branch or ancestor, or shares an ancestor with a database.
  [[nodiscard]] bool has_relatives(const DatabaseRecord& database) const;

 private:
  struct Source {
    DatabaseRecord record;
    storage::Quarantine failures;
    storage::Quarantine released_failures;  // A relative can still have those versions.
  };

  Task<Status> load_manifests(ObjectStore& object_store, const DatabasePlan& plan);

  std::map<DatabaseId, Source> sources_;  // Only those with a failure.
  std::map<DatabaseId, Error> errors_;
  std::map<DatabaseId, size_t> family_sizes_;  // By root, without the deleted databases.
};

}  // namespace pagestore::recovery
