// Works from listings of the cache's directories, which also show the files of earlier processes
// and those whose removal has failed.
#include "storage/cache_erasure.h"

#include <absl/strings/str_replace.h>

#include "storage/format/manifest.h"

namespace pagestore::storage {
namespace {

struct LocalNames {
  std::vector<std::string> layer_names;
  std::vector<std::string> manifest_names;
};

std::map<DatabaseId, LocalNames> group_by_database(LocalNames names) {
  std::map<DatabaseId, LocalNames> groups;
  for (std::string& name : names.layer_names) {
    const DatabaseId database_id = DiskCache::parse_local_name(name);
    groups[database_id].layer_names.push_back(std::move(name));
  }
  for (std::string& name : names.manifest_names) {
    const DatabaseId database_id = ManifestCache::parse_local_name(name);
    groups[database_id].manifest_names.push_back(std::move(name));
  }
  groups.erase(DatabaseId::kNone);
  return groups;
}

}  // namespace

Task<> erase_deleted_databases(StorageContext& context, StorageEngine::DeletionCheck is_deleted) {
  Disk& disk = context.runtime.get_disk();
  const std::string& manifest_directory = context.manifest_cache.get_directory();
  LocalNames all_names;
  if (auto names = co_await disk.list_directory(context.options.cache_directory)) {
    all_names.layer_names = std::move(*names);
  }
  if (auto names = co_await disk.list_directory(manifest_directory)) {
    all_names.manifest_names = std::move(*names);
  }
  auto groups = co_await run_offloaded(context.runtime, [names = std::move(all_names)]() mutable {
    return group_by_database(std::move(names));
  });
  for (; !groups.empty(); groups.erase(groups.begin())) {
    co_await yield_to_io(context.runtime);
    const auto& [database_id, names] = *groups.begin();
    if (!co_await is_deleted(database_id)) continue;
    // The objects that outlast the deletion are those that branches reference.
    const auto objects =
        (co_await context.object_store.list_unconfirmed(make_object_prefix(database_id)))
            .value_or(std::vector<ObjectInfo>());
    for (const std::string& name : names.layer_names) {
      if (std::ranges::binary_search(objects, absl::StrReplaceAll(name, {{"+", "/"}}), {},
                                     &ObjectInfo::name))
        continue;
      context.disk_cache.erase_local_file(name);
      co_await yield_to_io(context.runtime);
    }
    for (const std::string& name : names.manifest_names) {
      std::ignore = co_await disk.remove(fmt::format("{}/{}", manifest_directory, name));
    }
    context.schedule_cleanup();
  }
}

}  // namespace pagestore::storage
