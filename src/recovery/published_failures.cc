#include "recovery/published_failures.h"

#include <set>

#include "controller/finding_sharer.h"
#include "integrity/finding_log.h"
#include "recovery/quarantine_recovery.h"
#include "recovery/shard_objects.h"
#include "runtime/concurrency.h"
#include "storage/format/branch_manifest.h"

namespace pagestore::recovery {
namespace {

constexpr size_t kConcurrentDatabaseCount = 16;

DatabaseId get_root_id(const DatabaseRecord& record) {
  return *record.branch ? (*record.branch)->ancestors.front().database_id : record.id;
}

}  // namespace

Task<Status> PublishedFailures::load_families(Scheduler& scheduler, ObjectStore& object_store,
                                              const std::vector<DatabasePlan>& plans,
                                              const std::vector<size_t>& lost_indexes) {
  std::set<DatabaseId> root_ids;
  for (const size_t index : lost_indexes) root_ids.insert(get_root_id(plans[index].record));
  std::vector<const DatabasePlan*> members;
  for (const DatabasePlan& plan : plans) {
    if (root_ids.contains(get_root_id(plan.record))) members.push_back(&plan);
    if (!plan.record.is_deleted) ++family_sizes_[get_root_id(plan.record)];
  }
  co_return co_await run_concurrently(
      scheduler, members.size(), kConcurrentDatabaseCount,
      [&](size_t index) { return load_manifests(object_store, *members[index]); });
}

// The children of a split or merge after the backup have manifests, but no pointer.
Task<Status> PublishedFailures::load_manifests(ObjectStore& object_store,
                                               const DatabasePlan& plan) {
  const DatabaseId database_id = plan.record.id;
  std::map<std::string, bool> is_sealed_by_name;
  ShardId last_shard_id = ShardId::kNone;
  for (const auto& [shard_id, pointer] : plan.pointers) {
    if (!pointer.object_name.empty()) {
      // A child can start from its parent's manifest.
      is_sealed_by_name.try_emplace(pointer.object_name, true).first->second &=
          plan.record.map.get_shard(shard_id).state == ShardState::kSealed;
    }
    last_shard_id = std::max(last_shard_id, shard_id);
  }
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await object_store.list(storage::make_object_prefix(database_id)));
  for (const ObjectInfo& object : objects) {
    const auto id = storage::parse_object_name(object.name);
    if (id && id->shard_id > last_shard_id && object.name.find(".manifest") != std::string::npos) {
      is_sealed_by_name.try_emplace(object.name, false);
    }
  }
  Source source{plan.record};
  for (const auto& [name, is_sealed] : is_sealed_by_name) {
    const auto manifest = co_await read_saved_manifest(object_store, database_id, name);
    if (!manifest) {
      if (!is_damage(manifest.error())) co_return Failure(manifest.error());
      errors_.emplace(database_id, manifest.error());
    } else if (*manifest) {
      source.failures.add_failures((*manifest)->quarantine);
      // The active shards ingest every finding. An entry that only a sealed shard has released was
      // never one, and no branch has inherited its release.
      if (!is_sealed) source.released_failures.add_failures((*manifest)->released_failures);
    }
  }
  if (!source.failures.is_empty() || !source.released_failures.is_empty()) {
    sources_.emplace(database_id, std::move(source));
  }
  co_return {};
}

Result<storage::Quarantine> PublishedFailures::collect_failures(
    const DatabaseRecord& database) const {
  if (const auto error = errors_.find(database.id); error != errors_.end()) {
    return Failure(error->second);
  }
  storage::Quarantine failures;
  for (const auto& [source_id, source] : sources_) {
    if (source_id == database.id) {
      failures.add_failures(source.failures);
    } else if (const Lsn lsn = compute_finding_limit(source.record, database); lsn != Lsn{}) {
      failures.add_failures(storage::limit_quarantine(source.failures, lsn));
      failures.add_failures(storage::limit_quarantine(source.released_failures, lsn));
    }
  }
  return failures;
}

bool PublishedFailures::has_relatives(const DatabaseRecord& database) const {
  return family_sizes_.at(get_root_id(database)) > 1;
}

}  // namespace pagestore::recovery
