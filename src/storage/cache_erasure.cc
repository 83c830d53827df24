// Works from listings of the cache's directories, which also show the files of earlier processes
// and those whose removal has failed.
#include "storage/cache_erasure.h"

namespace pagestore::storage {
namespace {

struct LocalNames {
  std::vector<std::string> layer_names;
  std::vector<std::string> manifest_names;
  std::vector<std::string> run_names;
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
  for (std::string& name : names.run_names) {
    const DatabaseId database_id = RunFiles::parse_local_name(name);
    groups[database_id].run_names.push_back(std::move(name));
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
  if (auto names = co_await disk.list_directory(context.newest_cache.get_files().get_directory())) {
    all_names.run_names = std::move(*names);
  }
  auto groups = co_await run_offloaded(context.runtime, [names = std::move(all_names)]() mutable {
    return group_by_database(std::move(names));
  });
  for (; !groups.empty(); groups.erase(groups.begin())) {
    co_await yield_to_io(context.runtime);
    const auto& [database_id, names] = *groups.begin();
    if (!co_await is_deleted(database_id)) continue;
    for (const std::string& name : names.layer_names) {
      context.disk_cache.erase_local_file(name);
      co_await yield_to_io(context.runtime);
    }
    for (const std::string& name : names.manifest_names) {
      std::ignore = co_await disk.remove(fmt::format("{}/{}", manifest_directory, name));
    }
    co_await context.newest_cache.erase_database(database_id, names.run_names);
    context.schedule_cleanup();
  }
}

}  // namespace pagestore::storage
