// Implements collect_objects.
//
// The roots are loaded after the listing. An object that they do not reference can be referenced
// later only by a publication of its own shard and term, because every other pointer derives from
// the roots. The pointer of that shard tells whether such a publication is still possible.
#include "storage/publication/collector.h"

#include <algorithm>

#include "base/metrics.h"
#include "base/test_hook.h"
#include "runtime/concurrency.h"
#include "runtime/synchronization.h"
#include "storage/format/manifest.h"

namespace pagestore {
namespace {

Counter& collected_count =
    get_counter("storage_collected_objects_total", "Deleted layers and manifests.");

constexpr size_t kConcurrentRemovalCount = 16;

bool can_be_published(const storage::ObjectId& id, const CollectionRoots& roots) {
  for (const auto& [shard_id, pointer] : roots.pointers) {
    if (shard_id != id.shard_id) continue;
    return std::tie(id.writer_term, id.sequence) >=
           std::tie(pointer.writer_term, pointer.first_pending_sequence);
  }
  return std::ranges::count(roots.removed_shard_ids, id.shard_id) == 0;
}

Task<Status> remove_object(ObjectStore& object_store, const std::string& name) {
  CO_RETURN_IF_ERROR(co_await object_store.remove(name));
  collected_count.Increment();
  co_return {};
}

}  // namespace

Task<Result<absl::flat_hash_set<std::string>>> load_referenced_names(Scheduler& scheduler,
                                                                     ObjectStore& object_store,
                                                                     const CollectionRoots& roots) {
  absl::flat_hash_set<std::string> names;
  for (const auto& [shard_id, pointer] : roots.pointers) {
    if (!names.insert(pointer.object_name).second) continue;
    CO_ASSIGN_OR_RETURN(const storage::Manifest manifest,
                        co_await storage::load_manifest(scheduler, object_store, pointer));
    manifest.visit_files([&](const storage::FileInfo& file) { names.insert(file.name); });
    names.insert(storage::make_duplicate_pointer(pointer).object_name);
    for (const auto& range : manifest.quarantine.lost_ranges) names.insert(range.object_name);
  }
  co_return names;
}

Task<Result<size_t>> collect_objects(
    Scheduler& scheduler, ObjectStore& object_store, DatabaseId database_id,
    absl::AnyInvocable<Task<Result<CollectionRoots>>()> load_roots) {
  const bool ignores_pending = is_test_hook_active("defect.storage.collect_unpublished_upload");
  CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects,
                      co_await object_store.list(storage::make_object_prefix(database_id)));
  if (objects.empty()) co_return 0;
  CO_ASSIGN_OR_RETURN(const CollectionRoots roots, co_await load_roots());
  CO_ASSIGN_OR_RETURN(const auto referenced_names,
                      co_await load_referenced_names(scheduler, object_store, roots));
  std::erase_if(objects, [&](const ObjectInfo& object) {
    const std::optional<storage::ObjectId> id = storage::parse_object_name(object.name);
    return !id || referenced_names.contains(object.name) ||
           (roots.is_shared && roots.is_shared(object.name)) ||
           (can_be_published(*id, roots) && !ignores_pending);
  });
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      scheduler, objects.size(), kConcurrentRemovalCount,
      [&](size_t index) { return remove_object(object_store, objects[index].name); }));
  co_return objects.size();
}

}  // namespace pagestore
