#include "controller/databases/branch_families.h"

#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr size_t kConcurrentVisitCount = 16;

std::vector<BranchRecord::Ancestor> list_path(const DatabaseRecord& database) {
  std::vector<BranchRecord::Ancestor> path;
  if (*database.branch) path = (*database.branch)->ancestors;
  path.push_back({database.id, kMaxLsn});
  return path;
}

}  // namespace

// The lowest branch point between the two and their nearest common ancestor.
Lsn compute_shared_lsn(const DatabaseRecord& left, const DatabaseRecord& right) {
  constexpr auto kId = &BranchRecord::Ancestor::database_id;
  const std::array paths{list_path(left), list_path(right)};
  const size_t common_count =
      std::ranges::mismatch(paths[0], paths[1], {}, kId, kId).in1 - paths[0].begin();
  if (common_count == 0) return {};
  Lsn lsn = kMaxLsn;
  for (const auto& path : paths) {
    for (const auto& ancestor : std::span(path).subspan(common_count - 1)) {
      lsn = std::min(lsn, ancestor.lsn);
    }
  }
  return lsn;
}

void BranchFamilies::add_database(const DatabaseRecord& database) {
  if (*database.branch) branches_.emplace(get_root_id(database), database.id);
}

void BranchFamilies::remove_database(const DatabaseRecord& database) {
  branches_.erase({get_root_id(database), database.id});
}

Task<std::unique_ptr<BranchFamilies::Creation>> BranchFamilies::begin_creation(
    DatabaseId root_id, DatabaseId parent_id) {
  const Lock lock = co_await mutexes_.acquire_lock(root_id);
  co_return std::make_unique<Creation>(*this, root_id, parent_id);
}

Task<BranchFamilies::Lock> BranchFamilies::lock_family(DatabaseId root_id) {
  Lock lock = co_await mutexes_.acquire_lock(root_id);
  while (std::ranges::count(creations_, root_id, &CreationState::root_id) > 0) {
    co_await creation_signal_.wait();
  }
  co_return lock;
}

// Most members are visited without the lock, so that a large family does not delay creations.
Task<Status> BranchFamilies::visit_relatives(DatabaseId database_id, Visitor visit) {
  const auto entry = context_.catalog.get_databases().find(database_id);
  if (entry == context_.catalog.get_databases().end()) {
    co_return make_missing_database_error(database_id);
  }
  const DatabaseId root_id = get_root_id(entry->second.record);
  absl::btree_set<DatabaseId> visited_ids;
  visited_ids.insert(database_id);
  CO_RETURN_IF_ERROR(co_await visit_new_members(root_id, visited_ids, visit));
  const Lock lock = co_await lock_family(root_id);
  co_return co_await visit_new_members(root_id, visited_ids, visit);
}

Task<Status> BranchFamilies::visit_new_members(DatabaseId root_id,
                                               absl::btree_set<DatabaseId>& visited_ids,
                                               const Visitor& visit) {
  std::vector<DatabaseId> ids;
  if (visited_ids.insert(root_id).second) ids.push_back(root_id);
  for (auto entry = branches_.lower_bound({root_id, DatabaseId::kNone});
       entry != branches_.end() && entry->first == root_id; ++entry) {
    if (visited_ids.insert(entry->second).second) ids.push_back(entry->second);
  }
  if (ids.empty()) co_return {};
  co_return co_await run_concurrently(context_.runtime, ids.size(), kConcurrentVisitCount,
                                      [&](size_t index) { return visit(ids[index]); });
}

std::vector<const DatabaseRecord*> BranchFamilies::list_descendants(
    const DatabaseRecord& database) const {
  const DatabaseId root_id = get_root_id(database);
  std::vector<const DatabaseRecord*> descendants;
  for (auto entry = branches_.lower_bound({root_id, DatabaseId::kNone});
       entry != branches_.end() && entry->first == root_id; ++entry) {
    const DatabaseRecord* const branch = context_.catalog.find_database(entry->second);
    if (branch != nullptr && std::ranges::count((*branch->branch)->ancestors, database.id,
                                                &BranchRecord::Ancestor::database_id) > 0) {
      descendants.push_back(branch);
    }
  }
  return descendants;
}

Lsn BranchFamilies::get_retention_limit(DatabaseId database_id) const {
  Lsn limit = kMaxLsn;
  for (const CreationState& creation : creations_) {
    if (creation.parent_id == database_id) limit = std::min(limit, creation.retention_limit);
  }
  return limit;
}

}  // namespace pagestore
